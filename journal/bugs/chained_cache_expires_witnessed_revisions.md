# After a plain restart of etcd, a cache behind another calls revisions too old that it has seen itself

Status: fixed.

**Found by** a model tester of restarts and rollbacks of etcd.

**How it showed.** etcd and the first cache crashed and started again, with nothing lost. The second cache ran throughout. It answered a resume from its own window with 410, and an update of a version that it had seen with 409. [The manual](../../docs/guarantees.md#after-a-restore-of-etcd) allows that only for revisions that a cache has not seen itself. It showed in 3 of 3 runs, and not if that cache followed etcd directly. 0.6.0 does not have it. It is [a fixed bug](starting_cache_expires_witnessed_revisions.md), one cache further on.

**Cause.** For a reading through a cache, `crates/mirror/src/restores/judge.rs:330` takes all of the note's unwitnessed revisions, without leaving out those that it has witnessed.

**Fix.** It leaves out the revisions that it had applied when it made its connection. Later ones may have come after the restart, which it cannot see.

**Test.** `TestAChainedCacheVouchesForWhatItSawBeforeAPowerCut`, and `bugs/scripts/chained_cache_expires_witnessed_revisions.py`.

**Cost.** None. If its connection outlasts the restart, it still takes over the spans that other caches note.
