# After a restore of etcd, a watch outside the prefix resumed with a gap

Status: fixed.

**Found by** a model tester of the fixes to needless relists and reissued revisions.

**How it showed.** A cache that had noticed the restore passed on a watch from a revision of the lost history, and etcd served it.

**Cause.** Only the window refused revisions from before the new history, and a passed-on watch does not use it.

**Fix.** Such a watch is cancelled too. From a revision that was used twice it is served only if its connection has read those keys since the restore. The cache does not see at which revision.

**Test.** `crates/tidemark/tests/cluster/reissued_revisions.rs`: `a_watch_of_other_keys_is_passed_on_only_from_the_new_history`.

**Cost.** A watch of other keys from before the cache followed the new history is cancelled, even if it began in that history.

**Tried and failed.** Nothing.

**Since 0.6.0,** which works otherwise here, the test is `nothing_is_served_from_a_revision_until_the_operator_accepts_the_restore`.
