# Checks that had been loosened, and fixes that no test forced

Status: fixed in part.

**Found by** a model that read the history of the tests.

## Loosened after a failing run

| Check | Now |
| --- | --- |
| The model of rebalancing allowed 1.3 times a fair share | It allows 1.25 again. That showed the bug below |
| The audit's plant of a missing bookmark put the cache ten revisions further (464b16b) | One further again. It picks a revision whose successor is a single put, so that is exactly the first resume point |
| Two tests' clients waited for late pings (3303de9, e3ffb8a) | Both use the usual client again, now that [pings go first](burst_of_requests_delays_ping.md) |
| The audit's `wentPast` (956f891) | Kept. The old form demanded a bookmark from a cache whose only later revision had several events too, and the audit forbids a bookmark there. The plant above now shows that it excuses no more |
| The audit takes no slice's past as proof that the feed has moved (2af331d) | Kept. That past comes straight from the store, so [the old form failed a correct run](../earlier-checks.md#what-failed) |
| The simulation stops a slow reader's clock while its window is full (f490038) | Replaced. The old form failed runs that no server could pass, and this one was [less strict in two ways](../earlier-checks.md#the-rule-behind-seed-29261). Now a late reader's connections may waste only 2 s once the servers have recovered, where they had 10 s. A full window earns no time if the connection ends before the reader's copy advances |
| The simulation accepted a founder's exit beside a stray (91eb68a) | It fails on that exit again, and [the bug](stray_removes_founder.md) is fixed |
| The simulated operator stayed with one member after the faults (26aa33b) | It asks any machine again, and [always rests](../simulation.md#an-operator-who-lost-time) |
| `random_operators.rs` took an overrule's answer for its success, where it had waited until the member served (99ca44d) | The answer still counts, since the operator gets it. But unless it is killed, the member must then serve, or that history must never be served. No member may stop by itself either |

**The bug in rebalancing.** A cache ended its rounds once it was back at its usual number, while another's went on. A third of those clients then came to it, and stayed.
Now a cache whose surge lasted over 40 s takes up its rounds again if it gains an eighth, within the same 10 minutes.

| One cache is down for a minute; 200 runs of the model | Runs at 1.25 or more | The worst | Moves for each node |
| --- | --- | --- | --- |
| 600 nodes, before; after | 21; 2 | 1.46; 1.27 | 3.37; 3.39 |
| 1,500 nodes, before; after | 4; 0 | 1.29; 1.21 | 3.37; 3.38 |

Doing so after short surges too made a rolling restart worse: 16 of 400 runs ended at 1.4 or more, against 5. A cache that has just started takes too low a number for its usual one.

## Fixes that now have a test

Each test failed with its fix taken out.

| Fix | Test |
| --- | --- |
| A shared block stays while it is read (c21051c) | `a_block_stays_for_as_long_as_it_is_read_and_goes_once_it_is_not` in `crates/cache` |
| A mass delete is given up although the feed leaves its member (802fa0f) | `a_mass_delete_is_given_up_although_the_feed_begins_it_again_and_again` in `crates/tidemark` |
| Cancelled HTTP/2 streams leave the queue for room | `streams_that_are_cancelled_while_they_wait_for_room_leave_the_queue` in `crates/net` |
| The rest after a fetch of an old state leaves out an outage | `a_late_page_that_waited_through_an_outage_does_not_hold_up_the_next` in `crates/tidemark` |
| A binding that a restore has lost grants nothing (d3306f9) | `TestGatewayKeepsNoRightResumeOrPageAcrossARestoreOfEtcd` in `compat/suite` |

`TestCacheResumesAndKeepsItsWatchesInFrontOfAnEtcdWithTLS` puts a cache on its own in front of an etcd with TLS. It fails on 0.4.0.

## What a second reader found weaker

A model that wrote none of them read the changed tests at `875e65b`. It found 956f891 and 2af331d as strict as before, and ten weaker. All ten are mended, and none showed a new bug in the product.

| Test | It missed | Now | A planted fault |
| --- | --- | --- | --- |
| `random_operators.rs`, since seed 244 | A member that wrongly reports a rival, and is emptied | Another member must lead a rival history, and the cluster must end in that one | Not shown. Giving way to a rival without a leader failed none of 520 seeds |
| The simulation's `freshness.rs` | Silence on a connection from before the recovery, and needless bookmarks after the limit | Both count against a late reader's server | Two new unit tests fail under the former rule |
| The simulated operator, since seed 564 | A slower start, since it skipped its rests | It always rests, as in 0.4.0 | None. [Seed 564 fails again](simulated_cluster_grows_too_slowly.md) |
| `TestGatewayIsInvisibleOnTheWire` | A reviewing cache that passes reads on when reviews overlap | That pass runs eight at a time and compares the bodies. Passed-on cases go to both caches | Caught on 1.34, and missed by the former test |
| `what_a_leader_logs_alone_does_not_keep…` | A woken leader that confirms the write, or joins only after a restart | `a_leader_that_wakes_and_dies…` runs each round without the power cut too, and the write must fail | None |
| `second_overrule_strands_caches.py`, case `hung` | A cache that returns to the lower history in a tie | The new case `tie` | Caught, and missed by `hung` |
| The mock of `crates/etcd/tests/front` | The loss of the check `is_reissued(head)` | It stands for etcd, and then for our store at a reissued head | Caught |
| The test of pings in `crates/net` | A pong behind 500 to 1,000 answers | The bound is a twentieth of the answers | Caught: a pong held back for 750 requests |
| `a_cache_with_an_empty_prefix_does_not_read…` | One or two needless Ranges | A proxy must see no Range but those of the record of definitions | Caught: one Range |
| `a_node_is_told_the_same…` | A member that indexes by owner only when it is first asked | The first slice names no owner, and the edge must resume a node's watch from before the compaction | Caught, but only with that second change |

**Seed 494 of `random_operators.rs` was the check's mistake,** as far as can be told. It passes on today's code, but 603 and 892 failed that check in its place. In both a member was killed during an overrule, which answered "outcome unknown" and then stood.
The check took that for a failure. Now a history that nobody announced must hold the value of an overrule that gave this answer and whose member was killed, and each such overrule explains one history. A refused overrule must still have no effect. Seeds 0..940 pass.

**Why `TestGatewayIsInvisibleOnTheWire` failed on two starved cores.** These are from three copies of it on two cores, on a machine at a load of 100 to 200.

| Cause | Now |
| --- | --- |
| A watch's `timeoutSeconds=1` ran out inside kube-apiserver before the watch began, so that it sent the error `context deadline exceeded`. This is the failure of 1 run in 6 | That request is made again, three times at most, if it has that error, took a second and was not answered from memory. Whether it came from memory is judged by the first try |
| The run outlasted the caches' window of 60 s, and exact lists at the test's revision were rightly passed on | The caches keep a window of an hour |
| kube-apiserver answered nothing for seconds. Once a read of one name was passed on, and once a watch got 429 because its review was late | Unchanged, since an allowance would hide a slow cache. With both changes above, 1 of 6 such runs failed in this way. One copy on two cores passed 6 of 6, as did one on 30 cores |
