# A cache with one member's address stays there when that member is cut off, and renewed leases end

Status: fixed.

**Found by** a model tester of the store under faults.

**How it showed.** The manual says that a cache leaves a member that is dead, silent or behind, and that it learns of the others. A cache had the address of one follower of three, which was then cut
off from the other two. The cache could reach all three. 30 s later its lists still got 429, and a lease of 20 s that was renewed through it had ended with its key, in 2 runs of 2. 0.6.0 does the
same. If the member is killed instead, the cache moves and the lease lives.

**Cause.** `crates/mirror/src/upstream/members/probing.rs:201` tries a learned member only once the connection is lost, or the refusal begins with "not serving" (`is_out_of_service`, line 328).
A member that is cut off keeps the connection, and refuses with "no leader". So [the fix for a stalled disk](stalled_member_keeps_its_cache.md) misses it.

**Fix.** A member that refuses two probes in a row as unavailable counts as down, whatever its words. One refusal is not enough, since a change of leader can cause that.

**Cost.** While the whole store has no leader, a cache that was given only some addresses dials the members in turn.

**Test.** `a_cache_whose_only_member_is_cut_off_moves_to_one_that_it_has_learned_of` in `crates/tidemark/tests/cluster/moving_members.rs`, and `bugs/scripts/cut_off_member_keeps_its_cache.py`.
