# The old disk of a founder stops a member that has restarted

Status: fixed.

An overrule is given up, and its founder is emptied and rejoins. If it later starts from a copy of its disk that still holds the overrule, every member stops that has restarted since the emptying, or was down during it. One that has logged no write since the overrule [joins the copy instead](restarted_members_join_old_disk.md).

**Found by** the model that fixed [the case without a restart](old_disk_stops_the_store.md).

**How it showed.** One of three members was restarted while the founder was down. The founder then ran for 5 s on the old copy. The restarted member stopped, and the store stayed down after the founder was switched off. No data was lost.

**Cause.** A member remembers only in memory that the founder has rejoined. Without that, the copy looks like a founder that has restarted with confirmed writes, [for which it must stop](restarted_founder_loses_to_expiring_lease.md).
It also stops if the emptying followed the overrule by less than the two clocks differ.

**Fix.** [Only the operator chooses between histories](../choosing-a-history.md). The members pause for the copy, and one command ends that, even with the founder off. The choice is saved, so the copy never stops them again.

**Test.** `the_old_disk_of_a_discarded_history_stops_nobody_whoever_has_restarted` in `crates/consensus/tests/cluster/resolving.rs`, and `bugs/scripts/old_disk_stops_restarted_member.py`.

**Tried and failed.** Nothing was built. Saving what was seen would change the `member` file. The generations in that file go by the clock alone, and a member does not always save its own, so one corrected clock would bring the earlier bug back.
