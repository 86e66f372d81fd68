# After a restore of etcd, an old Range was answered from the new history

Status: fixed.

**Found by** a model tester of the fixes to needless relists and reissued revisions.

**How it showed.** The next page of an etcd list, at a revision that the restore had lost, held the new history's keys. 0.4.0 refused it.

**Cause.** [Passing old reads upstream](pages_expire_behind_a_cache.md) did not ask whether their revision had been used twice.

**Fix.** Such a read is not passed on. [Reads inside the window](range_at_reused_revision.md) were fixed later.

**Test.** `crates/tidemark/tests/cluster/reissued_revisions.rs`: `a_read_at_such_a_revision_is_not_passed_on`.

**Cost.** Until etcd has passed the old history, reads from before the window get the compaction error.

**Tried and failed.** Nothing.

**Since 0.6.0,** which works otherwise here, the test is `a_revision_that_has_left_the_window_is_not_passed_on`.
