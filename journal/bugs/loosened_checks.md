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
| The audit takes no slice's past as proof that the feed has moved (2af331d) | Kept. That past comes straight from the store, so [the old form failed a correct run](../independent-check.md#what-failed) |
| The simulation stops a slow reader's clock while its window is full (f490038) | Replaced. The old form failed runs that no server could pass, and this one was [less strict in two ways](../independent-check.md#the-rule-behind-seed-29261). Now a late reader's connections may waste only 2 s once the servers have recovered, where they had 10 s. A full window earns no time if the connection ends before the reader's copy advances |
| The simulation accepted a founder's exit beside a stray (91eb68a) | It fails on that exit again, and [the bug](stray_removes_founder.md) is fixed |
| The simulated operator stayed with one member after the faults (26aa33b) | It asks any machine again, and only [skips its rest](../simulation.md#an-operator-who-lost-time) after one that is no member |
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

A model that wrote none of them read the changed tests at `875e65b`. It found 956f891 and 2af331d as strict as before, and these weaker. None is mended yet.

| Test | It now misses | To mend it |
| --- | --- | --- |
| `random_operators.rs`, since seed 244 | A member that wrongly reports a rival, and is emptied | First assert that another member leads a rival history |
| The simulation's `freshness.rs` | Silence on a connection from before the recovery, and needless bookmarks | Count slack whenever the servers have recovered and the window has room; check `excess_marks` at the end |
| The simulated operator, since seed 564 | A slower start, since it skips its rests | Always rest |
| `TestGatewayIsInvisibleOnTheWire` | A reviewing cache that passes reads on when reviews overlap | Run that pass eight at a time, and compare the bodies |
| `what_a_leader_logs_alone_does_not_keep…` | A woken leader that confirms the write | Add a round with no power cut to `a_leader_that_wakes_and_dies…` |
| `second_overrule_strands_caches.py`, case `hung` | A cache that returns to the lower history in a tie | Keep the tie |
| The mock of `crates/etcd/tests/front` | The loss of the check `is_reissued(head)` | Also run with `names_history` and that both true |
| The test of pings in `crates/net` | A pong behind 500 to 1,000 answers | Divide by 20 |
| `a_cache_with_an_empty_prefix_does_not_read…` | One or two needless Ranges | Count the Ranges of other keys at a proxy |
| `a_node_is_told_the_same…` | A member that indexes by owner only when it is first asked | Test that separately |

Seed 494 of `random_operators.rs`, which is outside the range that the tests run, fails. By its log, the check takes an overrule whose outcome is unknown for one that failed.
