# Outage makes future watches too old

Status: fixed.

**Found by** a model tester of limits and rights.

**How it showed.** From then on that cache cancels every etcd watch from a future revision as compacted, although nothing was restored and `tidemark_cache_revisions_refused` is 0. By reading it lasts until the cache restarts. It takes an ordinary fault (a cache is cut off from etcd until a compaction has passed it).

**Cause,** with the lines of e512f444. crates/etcd/src/watch/create.rs:69 takes `era() > 1` for a restore, but a comparison that ends in "compacted" begins a new era too (crates/mirror/src/upstream/members/trust.rs:244-255).

**Fix.** Such a watch is cancelled only if a reading has also shown a restore, or [a chance to go back](watch_ahead_waits_after_rollback.md).

**Test.** `TestAWatchFromTheFutureWaitsAtACacheThatACompactionHasOvertaken`, and `bugs/scripts/outage_makes_future_watches_too_old.py`.

**Cost.** None.
