# After an interrupted overrule, a member took a removed machine's data

Status: fixed.

**Found by** a model tester of this release's fixes.

**How it showed.** The store had been shrunk to one voter. The removed machines booted, and that voter set its data aside for theirs.

**Cause.** To mend [interrupted_overrule_never_rejoins](interrupted_overrule_never_rejoins.md), the founder of an unfinished overrule gave up its log once all other voters reported data. It took the voters from the peer's stale list.

**Fix.** That rule is gone. The founder gives up its log only for one that is as long, or to a cluster that has a leader.

**Since then.** A simpler rule has replaced that fix, and its cost. [An overrule is one record](../recovery.md#an-overrule-is-one-record) of the log, so no member is left with an unfinished one.

**Test.** `overrules::after_an_abandoned_overrule_a_member_keeps_the_only_copy_of_a_write` in `crates/consensus/tests/cluster` failed without the fix. The script is `bugs/scripts/abandoned_overrule_trusts_removed_members.py`.

**Cost.** A founder with the longest log waits for a second overrule.

**Tried and failed.** Nothing.
