# A leader of 0.4.0 dropped the record of an overrule

Status: fixed.

**Found by** a model tester of this release's fixes.

**How it showed.** During an upgrade it led the new history through a removal. Upgraded members of the old history then set aside their later writes.

**Cause.** Its membership lacked the record, and the upgraded members of the new history adopted it as it was.

**Fix.** They keep their own copy of the record.

**Test.** `bugs/scripts/released_leader_drops_overrule_record.py`, which needs a build of 0.4.0, failed for the tester and passes with the fix. `the_record_of_an_overrule_outlasts_a_leader_that_drops_it` in `crates/consensus/src/engine/mixed_releases.rs` hands one engine what 0.4.0 would send, and fails without the fix.

**Cost.** None.

**Tried and failed.** Nothing.

**Since 0.6.0,** [no process of a release before 0.5.0 may run beside the others](../one-protocol.md). So the tests that needed one are deleted, and `bugs/scripts/released_leader_drops_overrule_record.py` runs 0.5.0 in its place.

**Since 0.7.0,** an older learner gets no vote from an upgraded voter. So the script upgrades the overruled member only once the older one votes, and requires that the older one
leads through the removal. Its case `learner` has the first order, and requires that the older member follows without a vote.

**Since 0.8.0** the script takes 0.7.0 for the earlier release, because no older one [may run beside this one](../carry-less.md).
Its case `learner` is gone, since 0.7.0 speaks the same protocol and so gets its vote.
