# While definitions differed, a wide read at an edge could never watch

Status: fixed.

The fix and the tests below have since been replaced by [one record in the feed](../definitions-in-the-feed.md), and the script follows that.

**Found by** a model tester of the operator's tools. The guard against [a resume across a new definition](resume_across_new_definition.md) had brought the bug, and no release has it.

**How it showed.** During a change of `--collections`, a client listed at an edge, which passed the read on. Its watch from that list, on the same connection, got 410 every time, and so did later pages.

**Cause.** Under a disputed definition a cache goes on only from a list that it has sent on the same connection. The edge had no note of a list that it had passed on. And it would have sent the watch to whichever full cache was least busy, over any of its connections.

**Fix.** The edge notes the client's connection, the selector and the revision, with the connection that the list came over. It sends the watch or the next page over that one, so the rule holds on both hops. If that fails, the client gets 429, and then 410.

**Test.** `http_api::definitions::a_wide_read_at_an_edge_goes_on_only_from_its_own_list_while_definitions_differ` failed without the fix. The script is `bugs/scripts/edge_refuses_wide_watch_while_definitions_differ.py`.

**Cost.** While definitions differ, such a watch stays with the full cache that listed, however busy that is. An edge keeps up to 100,000 notes, about 4 MB.

**Tried and failed.** Nothing was built. Treating the list as the edge's own would let the watch be served under another definition than the list's.

**Since 0.6.0,** which works otherwise here, the test is `a_wide_read_at_an_edge_follows_a_change_too`.
