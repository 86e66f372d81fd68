# A port without TLS lent the cache's certificate to local programs

Status: fixed.

**Found by** a model tester of defaults and documented caveats.

**How it showed.** A local program with no certificate reads and deletes a secret of a store that demands certificates, while the same cache refuses its write over HTTP. It takes `--upstream-cert` with `--etcd-listen` on loopback.

**Cause,** with the lines of e512f444. crates/cache/src/server.rs:94 guards only HTTP writes.

**Fix.** A cache with `--upstream-cert` and no TLS of its own does not start, unless `--insecure` says that all who can connect are administrators. That covers reads over HTTP too.

**Test.** `it_does_not_lend_the_caches_certificate`.

**Cost.** That set-up needs certificates or the flag.

**What failed.** Nothing.
