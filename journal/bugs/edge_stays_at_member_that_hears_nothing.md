# Edge stays at member that hears nothing

Status: fixed.

**Found by** a model tester of a record of clients under faults.

**How it showed.** If the member that feeds an edge no longer gets the edge's requests, but its events and heartbeats still arrive, every read of a new slice waits 15 s and gets 429 ("still filling") for about a minute, while two members are well and `/readyz` passes. It takes a rare coincidence (a TCP proxy or tunnel between an edge and a member stalls in one direction).

**Cause,** with the lines of e512f444. crates/mirror/src/upstream/feed.rs:276 (`wait`) judges the member only by whether its position keeps up, and crates/mirror/src/slices/streams/stream.rs:364 only by whether it is stuck. Joins that were sent on the feed have no deadline, as those on lanes have (lanes.rs:106-116). Line 316 of feed.rs makes a member whose probes fail suspect only for a full cache. It ends when the member gives up on its own pings, after about 60 s.

**Fix.** By [the rule for slow members](../slow-members.md), any stream leaves a member that sends messages for 5 s and answers none of its joins.

**Cost.** An upstream cache that takes that long to fetch a past is left too, if there is another.

**Test.** `an_edge_leaves_a_member_that_gets_none_of_its_joins_and_does_not_return` in `crates/tidemark/tests/cluster/slow_members.rs`, and `bugs/scripts/edge_stays_at_member_that_hears_nothing.py`.
