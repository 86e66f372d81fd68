# After a restore, a cache served under a definition that the others no longer knew

Status: fixed.

The fix and the tests below have since been replaced by [one record in the feed](../definitions-in-the-feed.md), and the script follows that.

**Found by** a model tester of upgrades, by reading.

**How it showed.** Two caches had different files, and the store was restored from a backup whose [record](resume_across_new_definition.md) had only the first. A client listed at the second and resumed at the first with no 410, in 3 of 3 runs.

**Cause.** A cache announced itself again only if the record showed that a meaning had been dropped, and a restored record shows no drop. Its [lease](woken_cache_crosses_definition.md) also ran on into the new history.

**Fix.** A lease holds only in the history that it was earned in, and in a new one a cache begins as it does at its start.

**Test.** `after_a_restore_a_cache_announces_a_definition_that_the_backup_lacks` in `crates/tidemark/tests/cluster/http_api/definitions.rs`, and `a_lease_holds_only_in_the_history_that_it_was_earned_in` in `crates/cache`.

**Cost.** The first list in a new history waits for one read of the record, and for 5 s if definitions differ. Each write of a watcher looks up the current view once more.

**Tried and failed.** I set aside announcing whenever a cache has to add its meaning. A second cache with that meaning would find it there, and not wait.

**Since 0.6.0,** which works otherwise here, the test is `after_a_restore_a_cache_serves_the_definition_of_the_backup`.
