# An interrupted overrule counted as a lost disk

Status: fixed.

**Found by** a model tester of this release's fixes.

**How it showed.** The operator stopped an overrule, and started the lost member with an empty disk instead. The store waited, as if two disks of three were lost.

**Cause.** The founder rejoined from a peer's snapshot, and was marked blank until a leader had refilled it.

**Fix.** It remembers where its former log ended, and counts as blank only while no peer's log reaches that far.

**Since then.** A simpler rule has replaced that fix, and its cost. [An overrule is one record](../recovery.md#an-overrule-is-one-record) of the log, so no member is left with an unfinished one.

**Test.** `overrules::an_abandoned_overrule_does_not_count_as_a_lost_disk` in `crates/consensus/tests/cluster` failed without the fix. The script is `bugs/scripts/interrupted_overrule_counts_as_lost_disk.py`.

**Cost.** None.

**Tried and failed.** Nothing.
