# Removing a healthy member failed the writes that were under way on it

Status: fixed.

**Found by** a model tester of the store's core.

**How it showed.** 32 clients wrote through a cache while its member was removed, and 5 writes failed. SIGTERM to the same member failed none.

**Cause.** A removed member hears nothing more of the log, so it cannot learn the outcome of the writes that it has sent to the leader.

**Fix.** The member that takes the request first asks the other to step aside. For 10 s that one passes new writes on, as it does after SIGTERM, and it answers once its own are finished. Then the removal is proposed.

**Test.** `crates/tidemark/tests/cluster/store/removals.rs`. `a_write_succeeds_on_a_member_that_has_yet_to_hear_of_its_removal` forces the moment, and failed without the fix. The test under load failed in 2 of 6 runs without it.

**Cost.** One call between members, and up to 1 s more to remove a member that is frozen. A member of 0.4.0 lacks the call and is removed as before.

**Tried and failed.** Standing aside for 2 s. The test then failed once on a busy machine, where the removal took several seconds. That the 2 s had run out is likely and not proven.
