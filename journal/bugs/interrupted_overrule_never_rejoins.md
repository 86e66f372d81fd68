# After an interrupted overrule the store stayed down

Status: fixed.

**Found by** a model tester of this round's fixes.

**How it showed.** All members were back on their own disks, and nobody served: if the founder had the longest log, if it had been interrupted twice, or if the others ran 0.4.0.

**Cause.** The founder rejoined only from a leader or a log as long as its own, and looked only at its last overrule. Members of 0.4.0 joined a history that it never led.

**Fix.** It also rejoins once all other voters are back with their data, follows a row of unfinished overrules back, and sends no reports to members of 0.4.0. See rule 2 of [the overrule](../recovery.md#the-overrule).

**Test.** `overrules::a_member_with_the_longest_log_rejoins_after_overrules_that_were_abandoned` in `crates/consensus/tests/cluster` failed without the fix. The script is `bugs/scripts/interrupted_overrule_never_rejoins.py`.

**Cost.** None.

**Tried and failed.** Nothing.
