# After an interrupted overrule on the longest log, the store stays down

Status: fixed.

**Found by** a model tester of this release's fixes.

**How it showed.** All members were back on their own disks, and nobody served.

**Cause.** The founder's log has become the new history's snapshot, so it can rejoin only by giving that log up.

**Fix.** [An overrule is one record](../recovery.md#an-overrule-is-one-record) of the log, written last. Until then the disk is an ordinary one of the old history, with its log.

**Test.** `overrules::an_abandoned_overrule_on_the_longest_log_needs_no_second_one` in `crates/consensus/tests/cluster` failed without the fix. The script is `bugs/scripts/interrupted_overrule_never_rejoins.py`.

**Cost.** None: an overrule writes one snapshot, as before.

**Tried and failed.** Rejoining once all other voters reported data lost confirmed writes, and was undone: see [abandoned_overrule_trusts_old_disk](abandoned_overrule_trusts_old_disk.md).

**Since 0.8.0** the script takes 0.7.0 for the earlier release, because no older one [may run beside this one](../carry-less.md).
