# The member of an interrupted overrule does not join a later one

Status: fixed.

**Found by** a model tester of this release's fixes.

**How it showed.** It returned to a serving store, and waited with that advice.

**Cause.** Its unfinished history is treated as that of a second overrule.

**Fix.** [An overrule is one record](../recovery.md#an-overrule-is-one-record) of the log, written last. Until then the disk is an ordinary one of the old history, with its log.

**Test.** `overrules::the_member_of_an_abandoned_overrule_joins_the_next` in `crates/consensus/tests/cluster` failed without the fix. The script is `bugs/scripts/abandoned_overrule_misses_the_next.py`.

**Cost.** None: an overrule writes one snapshot, as before.

**Tried and failed.** Nothing.
