# Advice on another overrule hid whom a member waited for

Status: fixed.

The fix below has been replaced: [only the operator chooses between histories](../choosing-a-history.md).

**Found by** a model tester of this release's fixes. No release had it.

**How it showed.** A removed machine with the data of an abandoned overrule was left running. After a power cut, a member that needed only one other voter did not name it. It advised emptying the directories of one history instead.

**Cause.** [That advice](two_restarted_overrules_wait_for_each_other.md) replaced the reason for waiting whenever any peer of another overrule was in reach.

**Fix.** The advice follows the reason, and is given only about a member (`crates/consensus/src/engine/rivals.rs` and `lifecycle.rs`).

**Test.** `overrules::a_removed_member_of_another_overrule_does_not_hide_whom_a_member_waits_for` in `crates/consensus/tests/cluster` failed without the fix. The script is `bugs/scripts/advice_on_rival_hides_missing_voter.py`.

**Cost.** None.

**Tried and failed.** Nothing else was tried.
