# A member that never started blocked the restart of a lone store

Status: fixed.

**Found by** a model tester of users' reports.

**How it showed.** After `member add` with a mistyped address and a restart, the store waited for that address for ever, and refused `member remove`.

**Cause.** A sole voter waits for its learners, because its disk could be a copy from before their promotion. Changes of members needed a serving store.

**Fix.** It still waits, but says that `member remove` takes such a member out, and takes that command while it waits. The decision is the operator's, because no disk shows whether the learner ever started.

**Test.** `members::a_sole_voter_that_waits_for_a_learner_lets_the_operator_remove_it` in `crates/consensus/tests/cluster` failed without the fix. The script is `bugs/scripts/unstarted_member_blocks_restart.py`.

**Cost.** The command first waits in vain for a read, for some seconds.

**Tried and failed.** Nothing.
