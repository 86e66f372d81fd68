# A killed restore could not be run again

Status: fixed.

**Found by** a model tester who followed up other testers' leads.

**How it showed.** Killed between its snapshot and `member`, a restore left a directory that both a member and a second restore called damaged.

**Cause.** A snapshot without `member` always counted as damage.

**Fix.** A restore clears a directory that has [the mark of an unfinished one](unfinished_restore_founds_empty_cluster.md), unless it also has a `member` file or a log.

**Test.** `a_member_refuses_the_directory_of_a_failed_restore_until_one_succeeds` in `crates/tidemark/tests/cluster/store/unfinished_restores.rs`.

**Cost.** None.

**Tried and failed.** Nothing.
