# A removed member's overrule went on beside the store

Status: fixed.

The fix below has been replaced: [only the operator chooses between histories](../choosing-a-history.md).

**Found by** a model tester of this release's fixes.

**How it showed.** A minority was overruled, and the majority removed its founder. After the network healed, both sides confirmed writes.

**Cause.** The majority ignored the overrule. The founder gave way only while it was the only voter, and those that had joined it never did.

**Fix.** Every member of the new history checks. The founder exits as removed, and the others stop and keep their data. See rule 3 of [the overrule](../recovery.md#the-overrule).

**Test.** `overrules::those_that_joined_a_removed_members_overrule_stop` in `crates/consensus/tests/cluster` failed without the fix. The script is `bugs/scripts/disowned_overrule_splits_the_store.py`.

**Cost.** None.

**Tried and failed.** Nothing.

**Since 0.6.0,** which works otherwise here, the test is `a_removed_member_that_serves_an_overrule_pauses_the_others_until_it_is_discarded`.
