# A cache that was frozen across a compaction misses a rollback

Status: fixed.

**Found by** a model tester of 0.8.0.

**How it showed.** A cache confirmed a write and was frozen. etcd started from an older disk, gave that revision to another version, and compacted. The cache woke, and passed a compare with the lost revision.

**Cause.** It found nothing left to replay, started over, and dropped its evidence.

**Fix.** The same as for [a forced cluster](running_cache_misses_forced_cluster.md).

**Test.** `a_cache_that_wakes_after_a_compaction_asks_what_a_restarted_one_asks`, and `bugs/scripts/woken_cache_forgets_its_witness.py`.
