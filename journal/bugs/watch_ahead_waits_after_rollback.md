# After a rollback of etcd, a watch of the etcd API that resumes at once waits, and then skips changes

Status: fixed.

**Found by** a model tester of restarts and rollbacks of etcd.

**How it showed.** etcd started from an older copy of its disk, and a new cache found the restart. A client resumed while etcd was still below its revision. It kept five lost pods and got three of eight new ones, with no error, though a watch must give every change or fail. The same resume got 410 over HTTP. It showed in 3 of 3 runs, and not if the first cache kept running. 0.6.0 has it too.

[The open bug](prompt_cache_resumes_across_rollback.md) says that what is left takes a client that stays away until etcd has passed its revision. This one does not stay away. The proof there does not cover it either: after a power cut, no client has read a revision above etcd's.

**Cause.** `seems_replaced` (`crates/etcd/src/watch/create.rs:68`) cancels a watch from the future only if this process has held the replaced history. A restart that left a floor or unwitnessed revisions does not count. To count it would cancel [deliberate watches from the future](outage_makes_future_watches_too_old.md) at such a cache.

**Fix.** A cache that has a floor or unwitnessed revisions cancels a watch from above the head that a probe has just proven. This history never issued that revision.

**Test.** `TestAWatchFromAboveARolledBackEtcdIsCancelled`, and `bugs/scripts/watch_ahead_waits_after_rollback.py`.

**Cost.** Such a cache also cancels a deliberate watch from the future, as a restarted lone store does. No resume is affected after a plain restart.
