# An overrule ignored a removed member's longer log

Status: fixed.

**Found by** a model tester of this release.

**How it showed.** After a removal and a power cut, the removed member held the only copy of a confirmed write. The overrule was accepted on another member, and refused on that one.

**Cause.** Removed members were left out of the comparison of logs.

**Fix.** They are asked too. A removed member may be overruled if a member with a shorter log answers, and is then a member again. See rule 1 of [the overrule](../recovery.md#the-overrule).

**Test.** `overrules::an_overrule_keeps_what_only_a_removed_member_holds` in `crates/consensus/tests/cluster` failed without the fix. The script is `bugs/scripts/overrule_ignores_removed_members_log.py`.

**Cost.** None.

**Tried and failed.** Nothing.
