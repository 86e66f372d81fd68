# After a restore of etcd without the bump, a leader cannot resign at a cache behind another

Status: open.

**Found by** a model tester of the latest fixes to snapshots, locks and rights.

**How it showed.** A second cache followed one in front of etcd, which was restored without the bump. A `--writer` then won a new election at the second cache. Its Resign waited 10 s and failed with
"etcd may have been restored", and its key stayed, in every run. Proclaim got no answer in 10 s either. So the next candidate waits until the leader's lease ends. Both calls work at the first cache, and Resign works
after `accept-restore`. 0.6.0 does not have it. [The fix for locks](chained_cache_refuses_locks_after_restore.md) left this case.

**Cause.** For a `--writer`, `change_key` (`crates/etcd/src/waiting_line/mod.rs:239`) turns both calls into a transaction that compares the leader's revision. Only `serve` sets `chooses_revisions`,
so the first cache refuses that compare (`crates/etcd/src/kv/mod.rs:29`). It does not refuse the same compare for its own callers.

**Test.** `bugs/scripts/chained_leader_cannot_resign_after_restore.py`, which is expected to fail.
