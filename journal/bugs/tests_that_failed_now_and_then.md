# Eight tests failed now and then

Status: fixed in part.

**Found by** full runs of the tests on a busy machine, [one failure each](../missed-goals.md). None of the first five causes was reproduced; each was found by reading.

| Test | Cause | Change |
| --- | --- | --- |
| `real_nodes_dial_for_each_watch_and_come_back` | A simulated node dials a spare connection only if its first handshake is still under way when the next watch starts. The test hoped for that race | A unit test forces it, and demands exactly 22 dials and a workload that dials like Go. The run on real processes keeps its other checks, as `real_nodes_come_back` |
| `a_past_of_creations_stays_within_the_window` | The test's proxy carried all of a cache's connections on one, so probes timed out behind 20 MB of events | The proxy dials once for each connection |
| `lists_and_bookmarks_of_an_idle_store…` | A list waits one second for the cache's own write, and is then answered without it. A busy disk takes longer | That round is made again, but only if the answer took that second, and the write then arrives or is logged as failed |
| `TestCacheMovesBetweenEtcdMembersWithoutAGap` | etcd timed out the test's own write in a further election | The write is guarded by the key's version, and sent until its outcome is known. The watch must still show each write once |
| `a_caller_that_gives_up_during_a_slow_write…` | It gave a cancellation 150 ms to arrive. A later one leaves the key, as the manual says. This cause is likely and not proven | It waits until the member has counted the call's end |
| `stalled_watchers_cost_little_memory…`, `lists_that_wait_their_turn…` | Their client hung up on a late ping | [Changed in 0.4.0](../review-of-outages.md), and [since changed back](loosened_checks.md). What delays the ping is [burst_of_requests_delays_ping](burst_of_requests_delays_ping.md) |
| `a_mass_delete_is_not_fetched…` | The feed kept leaving its member | Fixed in 0.4.0 (802fa0f) |

`TestGatewayIsInvisibleOnTheWire` demanded that many reads come from memory at the first try. But a read of one name is rightly passed on once memory is 0.5 s late. With three runs sharing
two cores, 7 of 12 failed, all in that way. All that a later run logged were on 1.34, where each read needs a review, and reviews queue behind the test's other requests. So the demand is now made of a cache with
`--authorization-mode`, under the same load and at the first try. A second cache reviews each read. Its answers are compared too, and it must answer the same reads from memory when they come eight at a time.

A model that wrote none of these changes read the first four. It found two a little looser: nothing showed that the workload dials like Go, and a write that
the cache never made could pass for a slow one. Both checks were added then. A second model still found that nothing shows the extra dials on real processes, and that a slow write which comes only now and then would pass.

Four tests also failed once in a run at a load of over 100 on 32 cores, and passed three times each at a load of 50: `unread_lists_of_leases…`, `large_reads_over_the_limit…`,
`nothing_prepared_for_a_replaced_history…` and `a_mass_delete_is_not_fetched…`. In the second the test's client hung up on a ping that was 5 s late, and in the last two the cache could not prove that it was fresh in time. They were not changed.
In a second busy run, four tests whose data goes through the test's own proxy timed out: `a_mass_delete…` again, `a_past_of_objects…`, `a_fill_whose_scans_fail…` and `a_cache_calls_no_revision…`.
Some failed again on an idle machine, where the tests' process held 1.8 GB and spent its time in the kernel. It started each server by a fork, to ask for a signal
at its own death. It now starts them through `setpriv`, which needs no fork.

`a_cache_with_an_empty_prefix_does_not_read_the_other_keys_again…` demanded no Range at all, and once counted two. A cache also reads the record of definitions once a second, so the
test now allows for those reads. A second reader found that weaker, and it has been [mended](loosened_checks.md#what-a-second-reader-found-weaker).

`a_node_is_told_the_same_about_the_past…` compares two clusters, and failed in 11 of 150 runs. A member begins its index by owner up to 100 ms after it serves. In one cluster the test had compacted
by then, so that member answered "too old" where the other still knew that the node's pods were unchanged. Other nodes' objects played no part, and that 410 is [still open](new_member_forgets_idle_owner.md). The test now has each member cut a slice before it
writes, keeps its assertions, and passed 300 of 300 runs. A second reader found that weaker, and it has been [mended](loosened_checks.md#what-a-second-reader-found-weaker).
