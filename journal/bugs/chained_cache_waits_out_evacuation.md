# A cache behind an overtaken cache waits 3 s before it starts over

Status: open.

A cache that compaction has overtaken sends old resumes elsewhere for 3 s. A cache that has it as its only upstream has nowhere else to go, and serves no consistent read meanwhile. No answer is wrong.

**Found by** seed 4354 of `the_promises_hold_beside_bad_values`, in a build from shortly after 88489859. Its store keeps 16 KiB of history, which is less than its live data.

**How it showed.** `not fresh in time`, for a reader at the chained cache. The limit is 10 s after the faults end:

| Seconds after the faults | What happened |
|---|---|
| 3.5 | The last member is back, and the store serves |
| 3.7 to 4.4 | The first cache starts over three times, and is filled |
| 6.5 to 7.0 | It is overtaken again, starts over three more times, and is filled |
| 4.2 to 9.5 | Each of the chained cache's attempts to follow it fails, five of them with `unhealthy cluster` |
| 9.7 | 3 s after the first cache last started over, the chained one is told "compacted", and starts over |
| 10 | It has not yet served its reader |

**Cause.** `EVACUATION_PERIOD` begins anew each time that the window is lost, and applies to a following cache as to any watcher. So the follower learns up to 3 s late that it must start over, though its upstream could already give it a copy.

**Fix.** None. A follower that has tried all its upstreams could start over at once. But it cannot tell one cache from a balancer that keeps choosing the emptied one until its health check fails.
Behind that, the 3 s save it a new copy and its watchers their move. Comparing the two ends' socket addresses would tell, which seemed too much mechanism for 3 s.

A second look, by reading, found no plain rule either. The upstream could tell every cache "compacted" at once, but a follower with another upstream would then start over needlessly. A follower with one address could ask for that,
but `--etcd-advertise-urls` provides for a balancer there. Either way its clients would list again, since the store has compacted their events, to save 3 s in another layout.

**Test.** `bugs/scripts/chained_cache_waits_out_evacuation.py`, which is expected to fail. It used to run that seed, which other changes have since made pass.
