# After a burst on its own link, an edge stays with a late member and refuses reads for minutes

Status: fixed.

**Found by** a model tester of how caches and edges choose their upstream.

**How it showed.** The manual says that a cache leaves a member that is behind. A burst of writes was too much for an edge's own link, which then recovered. Next, its member became 3.8 s late, while the other two were quick. The edge refused 60 of 60 consistent lists, in 3 runs of 3. In a longer run the refusals went on for 274 s. Without the burst it refuses none. So [this fixed bug](edge_stays_with_late_member.md) comes back.

**Cause.** The burst leaves all members but one marked as slow for five minutes, and nothing clears a mark. `alternative_to` (`crates/mirror/src/upstream/members/spread.rs:53`) then finds none. So `crates/mirror/src/upstream/lag.rs:128` allows a lag of 5 s, while a read waits 3 s. By reading, `crates/mirror/src/slices/streams/stream.rs:396` keeps a deaf or lagging member for the same reason, and with two upstreams one earlier mark is enough.

**Fix.** [A mark now only orders the members](../slow-members.md). One from before the feed last caught up keeps it nowhere, and it goes to the member that was slow longest ago. For joins, a mark stops counting after 15 s.

**Test.** `an_edge_leaves_a_member_that_is_slow_now_for_one_that_was_slow_before` in `crates/tidemark/tests/cluster/slow_members.rs` for joins, and `bugs/scripts/burst_keeps_edge_at_late_member.py` for the feed.

**Cost.** A cache whose own link is too thin tries each member once in every burst, where it did so once in five minutes.
