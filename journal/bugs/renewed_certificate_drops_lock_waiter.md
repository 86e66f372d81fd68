# When a renewed cache's old certificate expires, its clients lose their places at locks, and their forwarded watches

Status: fixed.

**Found by** a model tester of the changes to certificates.

**How it showed.** To renew, the manual says to copy the new files over the old. That was done in time. Yet 9 s after the old certificate's end, a Lock call through the cache failed and lost its key, and a watch outside the prefix ended. Their client's certificate was good. It showed in 4 runs of 4, and not with 0.6.0. Nor did it when the cache's first forwarded calls came after the renewal. It takes an operator's step (a renewal with no restart).

**Cause,** with the lines of 5b7a2dd2. The store resets each connection whose certificate has expired (crates/net/src/recheck.rs:44). The cache's open connections keep the certificate that they began with (`Tls` in crates/net/src/tls.rs), and nothing moves their calls to a new one.

**The same mistake elsewhere.** By reading, replacing the CA, and an edge's forwarded watches. Waiters at the three members of a store kept their places when the members' old certificates expired.

**Fix.** Four seconds before the reset, the server sends a cache's calls away. The cache repeats a Lock on a new connection, and the member leaves its marked key in line for that. If no repeat comes, the mark has the key evicted. The cache also reopens a forwarded watch from where it was.

**What is left.** A call with lease 0, or under `/registry/secrets/`, goes on waiting at the end of the line. An Observe stream ends, and so does a forwarded watch in a chain of caches in front of etcd. Their clients call again.

**Test.** `etcd_api::late_joins::a_waiter_and_a_forwarded_watch_outlast_their_caches_former_certificate`. The script is `bugs/scripts/renewed_certificate_drops_lock_waiter.py`.

**Cost.** None that was noticed. The reset comes as early as before.

**What failed.** Nothing.
