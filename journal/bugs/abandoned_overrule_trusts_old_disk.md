# After an interrupted overrule, a member gave up the only copy of a write

Status: fixed.

**Found by** a model tester of this release's fixes.

**How it showed.** One of the two others came back from an old disk. The store served without a confirmed write, under the same cluster id.

**Cause.** To mend [interrupted_overrule_never_rejoins](interrupted_overrule_never_rejoins.md), the founder of an unfinished overrule gave up its log once all other voters reported data. An old disk reports data too.

**Fix.** That rule is gone. The founder gives up its log only for one that is as long, or to a cluster that has a leader.

**Since then.** A simpler rule has replaced that fix, and its cost. [An overrule is one record](../recovery.md#an-overrule-is-one-record) of the log, so no member is left with an unfinished one.

**Test.** `overrules::after_an_abandoned_overrule_a_member_keeps_the_only_copy_of_a_write` in `crates/consensus/tests/cluster` failed without the fix. The script is `bugs/scripts/abandoned_overrule_trusts_old_disk.py`.

**Cost.** A founder with the longest log waits for a second overrule.

**Tried and failed.** Nothing.
