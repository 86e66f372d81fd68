# An overrule took a loading member for gone

Status: fixed.

**Found by** a model tester of the operator's tools.

**How it showed.** It was accepted while a member with a confirmed write was reading its disk, and that member then set the write aside.

**Cause.** The check used only the reports that happened to have arrived, and a loading member sends none.

**Fix.** The overrule asks every member, and is refused while one is loading. See rule 1 of [the overrule](../recovery.md#the-overrule).

**Test.** `overrules::an_overrule_is_refused_while_another_member_loads` in `crates/consensus/tests/cluster` failed without the fix. The script is `bugs/scripts/overrule_while_survivor_loads.py`.

**Cost.** An overrule waits up to 2.5 s for members that do not answer.

**Tried and failed.** Nothing.
