# A fork's member kept its data when it was added to the real cluster

Status: fixed.

**Found by** a model tester of this release.

**How it showed.** It answered linearizable reads with the fork's value, under the real cluster's id.

**Cause.** A member that was added again kept its log, whose terms and indexes equalled the cluster's.

**Fix.** Its membership is no ancestor of the cluster's, so it refills. See [forks](../recovery.md#forks).

**Test.** `forks::a_forks_member_that_is_added_to_the_cluster_gives_up_its_data` in `crates/consensus/tests/cluster` failed without the fix. The script is `bugs/scripts/forks_member_is_merged.py`.

**Cost.** None beyond that of the ancestors.

**Tried and failed.** Nothing.

**Since 0.8.0** the script is deleted, because it needed a process of a release that [may no longer run beside this one](../carry-less.md). The other test stays.
