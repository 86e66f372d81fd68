# A lagging follower refused a put for space after a confirmed delete

Status: fixed.

**Found by** a model tester of the store's core.

**How it showed.** A full store was emptied through the leader, and a follower that had been paused answered `database space exceeded`.

**Cause.** The quota was tested against the member's own state.

**Fix.** Before it refuses a write for space or for its price, a member passes a read barrier and looks again.

**Test.** `a_member_that_lags_behind_a_delete_does_not_refuse_for_space` in `crates/tidemark/tests/cluster/store/limits.rs`.

**Cost.** Such a refusal takes a round trip to the leader.

**Tried and failed.** Nothing.
