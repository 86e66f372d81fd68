# After a restore, empty members joined the former history

Status: fixed.

**Found by** a model tester of the operator's tools.

**How it showed.** One directory was not moved away. An empty member took its history, and the two then passed it to each other however often they were emptied.

**Cause.** An empty member chose between unrelated histories by numbers that mean something only within one.

**Fix.** It joins only if the answers agree, or most members do. Otherwise it waits, and names who keeps which history.

**Test.** `overrules::an_empty_member_does_not_choose_between_unrelated_histories` in `crates/consensus/tests/cluster` failed without the fix. The script is `bugs/scripts/restore_with_forgotten_member.py`.

**Cost.** None.

**Tried and failed.** Nothing.
