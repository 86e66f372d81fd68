# A member of 0.4.0 made an upgraded one give up later writes

Status: fixed.

**Found by** a model tester of this release's fixes.

**How it showed.** During an upgrade, a member of 0.4.0 joined an overrule. An upgraded member followed it, and set aside a write that it had confirmed since.

**Cause.** 0.4.0 drops the overrule's record from the membership, so its report passed for an overrule by 0.4.0.

**Fix.** An overrule counts as one of 0.4.0 only if every voter of the new history has reported it without a record. See rule 4 of [the overrule](../recovery.md#the-overrule).

**Test.** `bugs/scripts/released_member_undoes_overrule_rule.py`, which needs a build of 0.4.0, failed for the tester and passes with the fix. `later_writes_are_not_given_up_on_a_report_that_dropped_the_record` in `crates/consensus/src/engine/mixed_releases.rs` hands one engine what 0.4.0 would send, and fails without the fix.

**Cost.** After an overrule by 0.4.0, an upgraded member [must be emptied](overrule_of_old_release_drops_later_writes.md).

A member of 0.4.0 itself joins every overrule, as its own manual says, and its later writes are then in `aside-*`. That breaks no promise of either release, and no peer can change it. The only report that stops such a member
also makes it join, and without that report it would go on serving the ended history.

**Tried and failed.** Nothing.

**Since 0.6.0,** [no process of a release before 0.5.0 may run beside the others](../one-protocol.md). So the tests that needed one are deleted, and `bugs/scripts/released_member_undoes_overrule_rule.py` runs 0.5.0 in its place.

**Since 0.8.0** the script takes 0.7.0 for the earlier release, because no older one [may run beside this one](../carry-less.md).
