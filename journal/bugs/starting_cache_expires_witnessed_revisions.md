# When etcd and one cache restart together, the clients of a cache that kept running have to list again

Status: fixed.

**Found by** a model tester of restores of etcd, forwarded reads and locks.

**How it showed.** A lone etcd and one of two caches were killed and started again. Nothing was lost. The cache that had run throughout then answered a resume with 410, "while no cache was looking". [The manual](../../docs/guarantees.md#after-a-restore-of-etcd) says that this takes a restart while no cache ran. It showed in 3 of 3 runs, and not in six restarts of etcd alone. 0.6.0 does not have it.

**Cause.** The starting cache reaches etcd before the running one has recorded the new process, and sets a floor (`crates/mirror/src/restores/judge.rs:251`). The running one takes that floor from the note (line 256).

**Fix.** Only a starting cache, or one that finds a restore, takes the floor from the note. A running one takes the note's [unwitnessed revisions](../restores-of-etcd.md#the-floor), less those that it has seen itself. So it no longer matters which cache comes first.

**Test.** `TestACacheVouchesForJustTheRevisionsThatItSawBeforeEtcdRestarted`, and `bugs/scripts/starting_cache_expires_witnessed_revisions.py`.

**Cost.** None. The cache that started still refuses those revisions.
