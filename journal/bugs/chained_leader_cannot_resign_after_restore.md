# After a restore of etcd without the bump, a new leader cannot resign at a cache

Status: open.

**Found by** a model tester of the latest fixes to snapshots, locks and rights.

**How it showed.** A second cache followed one in front of etcd, which was restored without the bump. A `--writer` then won a new election at the second cache. Its Resign waited 10 s and failed with
"etcd may have been restored", and its key stayed, in every run. Proclaim got no answer in 10 s either. So the next candidate waits until the leader's lease ends. Both calls work at the first cache, and Resign works
after `accept-restore`. 0.6.0 does not have it. [The fix for locks](chained_cache_refuses_locks_after_restore.md) left this case.

**Cause.** For a `--writer`, `change_key` (`crates/etcd/src/waiting_line/mod.rs:239`) turns both calls into a transaction that compares the leader's revision. Only `serve` sets `chooses_revisions`,
so the first cache refuses that compare (`crates/etcd/src/kv/mod.rs:29`). It does not refuse the same compare for its own callers.

**Now at every cache.** The first cache's callers were spared only by [a worse bug](lost_leader_resigns_for_successor.md). Since its fix, each cache that knows of the restore refuses both calls itself.
A leader can still give up by Unlock with its key, or by revoking its lease.

**Why no fix is safe.** A leader key holds a name, a key, a lease and a revision. A session that wins before and after the restore, at the same revision, gets the same four twice, as that bug's script shows.
So the Resign that must be refused and the one that must pass are the same bytes, sent to the same state. No cache knows how far the lost history went, so no revision is sure to be new.

**Rejected, by reasoning.** Setting `chooses_revisions` in `change_key` would let both pass, which is the worse bug. Refusing Campaign too would leave no leader at all.

**Test.** `bugs/scripts/chained_leader_cannot_resign_after_restore.py`, which is expected to fail.
