# A founder with the only copy advised emptying it, for a member that was gone

Status: fixed.

The fix below has been replaced: [only the operator chooses between histories](../choosing-a-history.md).

**Found by** a model tester of this release's fixes. No release had it.

**How it showed.** A restarted founder had [given way to the history that it ended](restarted_founder_loses_to_expiring_lease.md). The operator emptied the two others, and one of them never came back. The founder still advised emptying its own directory, and refused `tidemark member remove`.

**Cause.** Only a later report of that member would have ended the objection.

**Fix.** The founder no longer gives way, so it has no such objection. It names whom it waits for, and `tidemark member remove` takes that member out.

**Test.** `overrules::members_that_wrote_after_an_overrule_also_stop_for_a_founder_that_has_restarted` in `crates/consensus/tests/cluster` checks what the founder says. The script is `bugs/scripts/founder_objects_to_member_that_is_gone.py`.

**Cost.** That of the other fix.

**Tried and failed.** Nothing.

**Since 0.6.0,** which works otherwise here, the test is `members_that_wrote_after_an_overrule_also_pause_for_a_founder_that_has_restarted`.
