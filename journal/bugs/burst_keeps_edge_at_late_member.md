# After a burst on its own link, an edge stays with a late member and refuses reads for minutes

Status: open.

**Found by** a model tester of how caches and edges choose their upstream.

**How it showed.** The manual says that a cache leaves a member that is behind. A burst of writes was too much for an edge's own link, which then recovered. Next, its member became 3.8 s late, while the other two were quick. The edge refused 60 of 60 consistent lists, in 3 runs of 3. In a longer run the refusals went on for 274 s. Without the burst it refuses none. So [this fixed bug](edge_stays_with_late_member.md) comes back.

**Cause.** The burst leaves all members but one marked as slow for five minutes, and nothing clears a mark. `alternative_to` (`crates/mirror/src/upstream/members/spread.rs:53`) then finds none. So `crates/mirror/src/upstream/lag.rs:128` allows a lag of 5 s, while a read waits 3 s. By reading, `crates/mirror/src/slices/streams/stream.rs:396` keeps a deaf or lagging member for the same reason, and with two upstreams one earlier mark is enough.

**Fix.** None has been tried. A marked member could count as an alternative if the feed has caught up since the mark, or if the present member fails its probes.

**Test.** `bugs/scripts/burst_keeps_edge_at_late_member.py`, which is expected to fail.
