# A rollback during a cache's copy went unnoticed

Status: fixed.

**Found by** a model tester of [the rules for a lagging member](lagging_member_vouches_for_copied_write.md). 0.7.0 has it too.

**How it showed.** A client listed a write at a cache, which then restarted or was overtaken. During its copy, etcd went back to older disks and passed that revision. The client resumed with no 410, and kept the lost pod.

**Cause.** With no whole copy and no events to compare, the cache dropped what it had copied and went on. It still counted its revisions as witnessed, and its witness had been compared only once, at its start.

**Fix.** It then knows no more than after a restart, so it does what it does then: it compares its witness with etcd before any answer counts, and vouches for no revision.

**Test.** `a_rollback_during_a_restarted_caches_copy_is_compared_with_its_witness`, and `bugs/scripts/copying_cache_misses_rollback.py`. [One member](copying_cache_misses_older_disk.md) is enough.

**Cost.** A few reads, when etcd restarts during a copy.
