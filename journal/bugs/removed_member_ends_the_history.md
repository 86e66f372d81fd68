# A removed member ended the history of a healthy store

Status: fixed.

The fix below has been replaced: [only the operator chooses between histories](../choosing-a-history.md).

**Found by** a model tester of changes of members and histories.

**How it showed.** A member was overruled, crashed and was replaced. When its machine booted, the store gave up everything since.

**Cause.** Any process that dialled a member was believed when it said that an overrule had ended the history.

**Fix.** The overrule records its founder, and a later membership that lacks the founder ignores it. The founder exits as removed. See rule 3 of [the overrule](../recovery.md#the-overrule).

**Test.** `overrules::a_removed_member_ends_no_history` in `crates/consensus/tests/cluster` failed without the fix. The script is `bugs/scripts/removed_member_ends_the_history.py`.

**Cost.** A membership grows by about 45 bytes with each overrule.

**Tried and failed.** Nothing.
