# A running cache misses a rollback by --force-new-cluster that a restarted one notices

Status: fixed.

**Found by** a model tester of 0.8.0.

**How it showed.** The survivor of three members was forced into a new cluster, and gave a lost revision to another version. The cache had confirmed the lost one, and still passed a compare with it.

**Cause.** The cache took the server for replaced because of its members, and then dropped its evidence without comparing it.

**Fix.** A running cache compares its own witness whenever etcd may have restarted, by [the rule](../acceptances.md) that evidence only grows.

**Cost.** Up to 19 reads of single keys after each such reconnection.

**Test.** `a_cache_that_wakes_after_a_compaction_asks_what_a_restarted_one_asks`, and `bugs/scripts/running_cache_misses_forced_cluster.py`.
