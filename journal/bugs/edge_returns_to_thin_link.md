# An edge keeps returning to a member behind a thin link, and refuses reads each time

Status: fixed.

**Found by** a model tester of the store, caches and edges.

**How it showed.** One member's link to the edges carried 50 KB/s on each connection, while a node's pod changed by 400 KB/s. Its edge moved to another member and recovered. It then began to refuse
consistent lists again every 13 to 19 s, 53 to 80 lists in 35 s, while two members were quick. It showed in 4 of 4 runs, and not when that link was cut altogether.

[The manual](../../docs/guarantees.md#the-five-promises) says that a cache which finds its member behind follows another member.

**Cause.** `crates/mirror/src/upstream/members/probing.rs:128`. Each survey calls the feed back to the home member if that answers a probe, which is small and has its own connection. Nothing remembers
that the feed left this member for being slow, once it has caught up elsewhere (`crates/mirror/src/upstream/feed.rs:359`). An edge then stays for 5 s, while a proof lasts 3 s, as in
`edge_stays_with_late_member`. By reading, a shorter stay alone would still delay every event at each return.

**Fix.** By [the rule for slow members](../slow-members.md), a cache does not return for five minutes to a member that it left for being slow. If that is still slow then, an edge leaves it again at a lag of 2.5 s.

**Cost.** Caches stay unevenly spread for that long, and each return to a member that is still slow delays events for a few seconds.

**Test.** `an_edge_leaves_a_member_that_gets_none_of_its_joins_and_does_not_return` in `crates/tidemark/tests/cluster/slow_members.rs`, and `bugs/scripts/edge_returns_to_thin_link.py`.
