# An overrule skipped its checks just after a start

Status: fixed.

**Found by** a model tester of the operator's tools.

**How it showed.** About one start in 13 took an overrule before its links were up, although a running member held a longer log.

**Cause.** With no report yet, every check passed.

**Fix.** The overrule asks every member, and judges by the answers. See rule 1 of [the overrule](../recovery.md#the-overrule).

**Test.** `overrules::an_overrule_just_after_the_start_asks_the_others_first` in `crates/consensus/tests/cluster` failed without the fix. The script is `bugs/scripts/overrule_right_after_start.py`.

**Cost.** An overrule waits up to 2.5 s for members that do not answer.

**Tried and failed.** Nothing.
