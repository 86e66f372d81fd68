# After a restore of etcd, a cache that notices it late calls revisions of the new history too old

Status: fixed.

**Found by** a model tester of the core.

**How it showed.** [The manual](../../docs/guarantees.md#after-a-restore-of-etcd) says that caches may run through a restore, and that a documented one makes a resume "too old" if its revision is from before it.
Two caches ran through such a restore, and the second was paused for a few seconds. A client listed at the first, and resumed at the second from that revision of the new history.
It got 410, in 3 runs of 3, so it lists twice. The second cache serves that resume if it is restarted instead. Under load, with no pause, a chained cache that copied 2 s later than the others did the same to agents.
0.6.0 has it too. [The design](../restores-of-etcd.md) mentions this cost, but the manual does not.

**Cause.** `Course::oldest` (`crates/mirror/src/phase.rs:130`) lets a cache reach back below its new copy only on Tidemark's store. On etcd it stays at the copy's revision, even where the restore
was judged proper, and etcd itself refuses all revisions of the lost history.

**Fix.** If etcd's new Raft log begins above all that the cache has followed, the cache reaches back as a restarted one does. etcd has compacted the lost history then, or else the verdict refuses every revision.
Such a cache also checks whether all of etcd has restarted since the note, which the old limit had made needless.

**Test.** `TestACacheThatNoticesAProperRestoreLateResumesFromItsRevisions`, and `bugs/scripts/late_cache_expires_restored_revisions.py`.
