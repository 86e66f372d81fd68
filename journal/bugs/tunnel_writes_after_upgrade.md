# After the upgrade, a tunnel to a loopback port could write

Status: fixed.

**Found by** a model tester of defaults and documented caveats.

**How it showed.** A deletion that 0.5.0 refused with 405 succeeds with no credentials. It takes the upgrade, with a local TCP proxy before the port.

**Cause,** with the lines of e512f444. `--anonymous-writes` defaults to `local` (crates/cache/src/options.rs:156).

**The same mistake elsewhere.** `visible_proxy_may_write`.

**Fix.** `--anonymous-writes` is `never` by default. `tidemark up` passes `local`.

**Test.** `by_default_it_takes_no_writes`.

**Cost.** Who writes over HTTP without TLS must add the flag.

**What failed.** Nothing.
