# etcd port lends caches certificate

Status: open.

**Found by** a model tester of defaults and documented caveats.

**How it showed.** A local program with no certificate reads and deletes a secret of a store that demands certificates, while the same cache refuses its write over HTTP. It takes `--upstream-cert` with `--etcd-listen` on loopback.

**Cause,** with the lines of e512f444. crates/cache/src/server.rs:94 guards only HTTP writes.

**Fix.** None has been tried.

**Test.** `bugs/scripts/etcd_port_lends_caches_certificate.py`, which is expected to fail.
