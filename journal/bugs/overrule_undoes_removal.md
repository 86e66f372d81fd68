# An overrule could undo a confirmed removal

Status: fixed.

**Found by** a model tester of this release, by reading.

**How it showed.** In a test, the survivor held the removal in its log but did not know it to be committed. After the overrule the removed member was listed again.

**Cause.** The new history applied the log's commands, but started from the last membership that was known to be committed.

**Fix.** It starts from the last membership in the log.

**Test.** `overrules::an_overrule_keeps_a_removal_that_is_only_in_its_log` in `crates/consensus/tests/cluster` failed without the fix. There is no script.

**Cost.** None.

**Tried and failed.** Nothing.
