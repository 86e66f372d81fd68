# Lagging member holds up slices

Status: fixed.

**Found by** a model tester of the store's core.

**How it showed.** An edge whose feed is at a healthy member still fetches nodes' states from the lagging one. 4 to 11 of 24 nodes' lists waited 15 s and got 429, while the edge was ready. By reading, every edge and every starting cache does this, for as long as the follower lags. It takes an ordinary fault (one follower of three falls behind, here because its link from the others is thin).

**Cause,** with the lines of e512f444. crates/mirror/src/slices/streams/lanes.rs:51 deals lanes to all members, sick or not. Lines 107-116 leave one only when it is silent, and stream.rs:366 only when its position stands still. A member that trickles does neither, and its joins wait until it reaches the revision that was asked for.

**Fix.** Lanes follow [the rule for slow members](../slow-members.md). One whose member stays short of the joins' revision for 1.5 s leaves it, and all lanes then avoid it. They also skip a member that is sick or fails its probes.

**Cost.** The first reads to meet such a member still wait for up to about 3 s.

**Test.** `a_member_is_overdue_if_it_lags_or_ignores_joins_but_not_while_it_answers` in `crates/mirror/src/slices/streams/overdue.rs`, and `bugs/scripts/lagging_member_holds_up_slices.py`.
