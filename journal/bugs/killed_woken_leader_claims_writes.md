# A woken leader that was killed while it still led never joined an overrule

Status: fixed.

The fix below has been replaced: [only the operator chooses between histories](../choosing-a-history.md).

**Found by** the model that made [the fix for a restart](restarted_woken_leader_claims_writes.md), which left this case. A later one wrote the script.

**How it showed.** The leader hung, and another member was overruled. The leader woke, and was killed 0.7 s later. At its next start it said that it had taken writes since, and stayed out. No client had called it.

**Cause.** On waking it led for up to 2.4 s more, and logged its probe for the leases, or any request that had waited in a socket. Only losing the lead notes that such entries were never committed.

**Fix.** A leader that has stalled for as long as an overrule waits for an answer first commits an empty entry, which is no write. Until then it logs no command and no change of members (`engine/waking.rs`).

A leader that did not stall can still log a write just after an overrule has begun, lose its majority, and die within 2.4 s. It then stops and keeps its data, which is right: its disk holds the same bytes as if the majority had answered and it had confirmed the write.

We also tried a follower that hangs with an earlier write in its socket. It joined in five rounds of five.

**Test.** `overrules::a_leader_that_wakes_and_dies_at_any_moment_joins_an_overrule` in `crates/consensus/tests/cluster` failed without the fix. `a_leader_that_wakes_to_a_majority_keeps_what_it_confirms_after_an_overrule` guards the other side.
The two tests of what a leader logs alone used a freeze to get that entry. They now cut the leader off just after the overrule has begun, and assert what they did before. The script is `bugs/scripts/killed_woken_leader_claims_writes.py`.

**Cost.** After a stall of three election timeouts, the first write waits for one more commit.

**Tried and failed.** Nothing was built. Stepping down on waking is shorter, but costs an election whenever all members stall together.

**Since 0.6.0,** which works otherwise here, the test is `a_leader_that_wakes_and_dies_at_any_moment_confirms_nothing_and_can_join_an_overrule`.
