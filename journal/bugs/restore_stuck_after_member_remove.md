# A restored member took neither a removal nor an overrule

Status: fixed.

**Found by** a model tester of the operator's tools.

**How it showed.** The member waited for two that were gone, and advised removing them. The removals failed, and after them so did the overrule.

**Cause.** The attempts made it stop waiting and lead, which refuses an overrule. But a restored cluster serves no read until it has enough copies, and a removal began with a read.

**Fix.** A member that has a leader and waits only for copies sends a removal straight to that leader. A removal that must wait for another absent member says so.

**Test.** `refilling::a_restored_cluster_serves_once_the_members_that_never_started_are_removed` in `crates/consensus/tests/cluster` failed without the fix. The script is `bugs/scripts/restore_stuck_after_member_remove.py`.

**Cost.** None.

**Tried and failed.** Nothing.
