# A member served before it had caught up, if its leader died

Status: fixed.

**Found by** a model tester of the store's core.

**How it showed.** It answered serializable reads 200 revisions behind a write that was confirmed before its start.

**Cause.** A leader that was not heard counted as one with an empty log, so the round of catching up counted as done.

**Fix.** A round begins only with a live leader's report, and without one it ends only at its goal.

**Test.** `keeping_up::a_member_whose_leader_dies_does_not_serve_before_it_has_caught_up` in `crates/consensus/tests/cluster` failed without the fix. The script is `bugs/scripts/serves_before_caught_up.py`.

**Cost.** None.

**Tried and failed.** Nothing.
