# A rollback of etcd to disks that were copied before the caches' upgrade goes unnoticed

Status: open.

**Found by** a model tester of restarts and rollbacks of etcd.

**How it showed.** etcd's disk was copied while the cache was of 0.6.0. The cache was upgraded, and a client listed five more pods. etcd started from the copy and passed the client's revision, and only then did a new cache start. It served the resume: the client kept five lost pods and missed six new ones. [The manual](../../docs/guarantees.md#after-a-restore-of-etcd) says that caches notice a restart of all of etcd, and [the list of what is left](prompt_cache_resumes_across_rollback.md) lacks this case. It showed in 3 of 3 runs, and not if the copy was taken after the upgrade.

**Cause.** A note of 0.6.0 has no term, and `crates/mirror/src/restores/judge.rs:324` takes that for an etcd that has kept running. By reading, the same holds for a disk without a note. A first upgrade looks the same to a cache, so a fix would cost each upgrade a relist.

**Why it is open.** The way to fix it is to take a missing note, or one of 0.6.0, for a restart. That was not built. Every first cache and every upgrade would then set a floor, so clients would relist with no fault at all, and such caches would [cancel watches from the future](watch_ahead_waits_after_rollback.md) for good. The fault takes a copy of the disks from before the first upgraded cache ran.

**Test.** `bugs/scripts/rollback_to_before_upgrade_is_missed.py`, which is expected to fail.
