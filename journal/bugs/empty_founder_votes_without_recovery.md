# An empty member that was about to found a cluster voted in the real one

Status: fixed.

**Found by** a model tester of changes of members and histories.

**How it showed.** Reached in the one tick before its election, it joined as a trusted voter with an empty log, and a confirmed write was lost.

**Cause.** The trust of a first boot was kept when a report brought the real membership.

**Fix.** A member at its first boot that hears of a cluster with other voters loses its trust, and polls them. See [empty disks](../recovery.md#empty-disks).

**Test.** `refilling::an_empty_member_that_is_reached_as_it_founds_a_cluster_recovers_first` in `crates/consensus/tests/cluster` failed without the fix. The script is `bugs/scripts/empty_founder_votes_without_recovery.py`.

**Cost.** None.

**Tried and failed.** Nothing.
