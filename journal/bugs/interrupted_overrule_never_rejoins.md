# After an interrupted overrule on the longest log, the store stays down

Status: open.

If you interrupt an overrule on the member with the longest log, the store stays down when the others return, until you overrule again.

**Found by** a model tester of this round's fixes.

**How it showed.** All members were back on their own disks, and nobody served. The script's cases `twice` and `mixed` are fixed, and `overrules::a_member_rejoins_after_overrules_that_were_abandoned` checks the first.

**Cause.** The founder's log has become the new history's snapshot, so it can rejoin only by giving that log up.

**Fix.** None yet. An overrule that has not finished should be undone with the founder's log kept, which needs the former snapshot to stay on the disk until then.

**Test.** `bugs/scripts/interrupted_overrule_never_rejoins.py` is expected to fail.

**Cost.** None.

**Tried and failed.** Rejoining once all other voters reported data lost confirmed writes, and was undone: see [abandoned_overrule_trusts_old_disk](abandoned_overrule_trusts_old_disk.md).
