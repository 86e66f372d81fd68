# Edge trusts denied full cache

Status: open.

**Found by** a model tester of rights and guards.

**How it showed.** `--denied` is checked only for callers. An edge whose own file names a full cache still passes reads to the holder of that certificate, and gives its forged answer to clients. It takes an operator's documented step (revoking a server's certificate), and somebody who has that certificate and its address.

**Cause,** with the lines of e512f444. crates/net/src/denied.rs is consulted only for accepted connections (recheck.rs:14-22); the dialer's verification of a server never looks at it.

**The same mistake elsewhere.** By reading, a cache's `--upstream`, and the members to which a starting member passes writes. A denied member got no further entries into its log (run).

**Fix.** None has been tried.

**Test.** `bugs/scripts/edge_trusts_denied_full_cache.py`, which is expected to fail.
