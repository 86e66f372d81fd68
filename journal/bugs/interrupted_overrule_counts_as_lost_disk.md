# An interrupted overrule counted as a lost disk

Status: fixed.

**Found by** a model tester of this round's fixes.

**How it showed.** The operator stopped an overrule, and started the lost member with an empty disk instead. The store waited, as if two disks of three were lost.

**Cause.** The founder rejoined from a peer's snapshot, and was marked blank until a leader had refilled it.

**Fix.** It remembers where its former log ended, and counts as blank only while no peer's log reaches that far.

**Test.** `overrules::an_abandoned_overrule_counts_as_a_lost_disk_only_if_nobody_holds_its_log` in `crates/consensus/tests/cluster` failed without the fix. The script is `bugs/scripts/interrupted_overrule_counts_as_lost_disk.py`.

**Cost.** None.

**Tried and failed.** Nothing.
