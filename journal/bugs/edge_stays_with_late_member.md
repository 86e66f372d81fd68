# Edge stays with late member

Status: fixed.

**Found by** a model tester of the store's core.

**How it showed.** The edge stays with that member and refuses every consistent read (119 of 119, for 40 s), while two members are quick and answer its probes. By reading, it stays for good. Nine full caches behind the same link refused none. It takes an ordinary fault (a queue builds up on one member's link, until it is 3 to 5 s long).

**Cause,** with the lines of e512f444. crates/mirror/src/upstream/feed.rs:56 gives an edge `BULK_SILENCE`, so crates/mirror/src/upstream/lag.rs:119 leaves a member that delivers only at a lag of 5 s. A proof lasts 3 s. crates/mirror/src/timing.rs:137 asserts that relation only for full caches. A delay that begins at once is taken for silence, and passes; that is why an earlier script did not repeat it.

**Fix.** By [the rule for slow members](../slow-members.md), an edge leaves at a lag of 2.5 s while another member may be quicker. That is less than a read waits for proof.

**Cost.** An edge whose own link is the slow one joins its slices again at each other member, once in five minutes.

**Test.** `slow_members_are_left_before_reads_fail_for_as_long_as_another_may_be_quick` in `crates/mirror/src/upstream/lag.rs`, and `bugs/scripts/edge_stays_with_late_member.py`.
