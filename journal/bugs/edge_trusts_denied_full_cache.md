# An edge took answers from a full cache whose name it denied

Status: fixed.

**Found by** a model tester of rights and guards.

**How it showed.** `--denied` is checked only for callers. An edge whose own file names a full cache still passes reads to the holder of that certificate, and gives its forged answer to clients. It takes an operator's documented step (revoking a server's certificate), and somebody who has that certificate and its address.

**Cause,** with the lines of e512f444. crates/net/src/denied.rs is consulted only for accepted connections (recheck.rs:14-22); the dialer's verification of a server never looks at it.

**The same mistake elsewhere.** By reading, a cache's `--upstream`, and the members to which a starting member passes writes. A denied member got no further entries into its log (run).

**Fix.** Every connection that a process dials breaks at its next read or write once the server's name is denied. That holds for the credentials in `--upstream-*` too.

**Test.** `an_edge_takes_no_answer_from_a_denied_cache`.

**Cost.** One look into a set for each read and write of such a connection.

**What failed.** Nothing.
