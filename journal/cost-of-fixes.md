# What the fixes of 0.5.0 and 0.6.0 cost

0.5.0 only fixes bugs, and a fix was kept whatever it cost. [The manual of 0.5.0](figures-of-0.5.0.md) has the two main fleets. These are the other workloads that the fixes were likely to slow.

The servers of 0.4.0 (`a20595f`) and of `1ac2391` ran in turn under the latter's simulator, three times each with seed 1, on an idle machine with 32 cores. Each figure is the median, with the best and the worst run.
Every answer was checked, and none was wrong.

| `tidemark bench` | Figure | `1ac2391` | 0.4.0 |
| --- | --- | --- | --- |
| `failover` | Longest pause in writes when the leader is killed, ms | 235 (215–311) | 259 (197–274) |
| | The same when it is frozen, ms | 806 (795–892) | 899 (863–909) |
| | A restarted follower is ready, s | 3.15 (3.08–3.17) | 3.11 (2.87–3.44) |
| `lag` | A cache catches up after a freeze of 20 s, s | 1.10 (0.98–1.27) | 1.21 (0.98–1.39) |
| `rolling` | An agent's break, p99, ms | 5.0 (4.5–6.0) | 6.7 (5.1–6.8) |
| `restarts --edges 4` | Resume: agents' p99, s | 0.34 (0.28–0.40) | 0.27 (0.27–0.32) |
| | Resume: controllers, s | **0.76** (0.69–0.83) | 0.57 (0.55–0.63) |
| | Relist: agents' p99, s | 0.90 (0.80–1.06) | 0.79 (0.77–0.87) |
| | Relist: controllers, s | **10.2** (10.0–11.2) | 6.1 (6.0–6.1) |
| | Relist: the full caches' CPU, core-seconds | **69** (68–74) | 46 (46–47) |
| | No fault: write to event, p99, ms | 11.3 (10.5–16.9) | 7.6 (7.1–116) |
| `writes-small --set stores=1` | Write p99 at 15,000 a second, ms | 4.4 (4.0–4.9) | 3.9 (3.3–4.3) |
| | Writes a second, flat out | **66,800** (65,100–72,000) | 80,200 (79,100–81,700) |

**Controllers behind edges load their state in 10 s, where it took 6.** An edge passes their reads on, and such an answer now [moves 192 KiB in a round trip](bugs/stalled_lists_freeze_edge.md), so that a stalled reader
harms nobody. That is the likely cause. No run had only that fix taken out.

**A store of one member takes a sixth fewer writes,** since it [syncs twice](bugs/power_cut_hides_bad_last_block.md). On a disk whose syncs are slower it loses more, up to half.

The two main fleets also ran at `1ac2391`, three times each, with much the same result as in the manual. In the worst run, when the host was busy, the nodes resumed in 2.4 s, against 0.4.0's worst of 1.8.

Not measured: a restart of all members at once, after which each cache [compares its state](bugs/writes_wait_for_comparison.md), since the simulator has no such fault.

## The last fixes

`tidemark bench restarts` ran again in the same way, at `c1d4d6f2`. No answer was wrong, and each range overlaps that of 0.4.0.

| Figure | `c1d4d6f2` | 0.4.0 |
| --- | --- | --- |
| Resume: agents' p99, s | 0.25 (0.24–0.25) | 0.25 (0.25–0.26) |
| Resume: controllers, s | 0.43 (0.34–0.45) | 0.36 (0.35–0.44) |
| Relist: agents' p99, s | 0.64 (0.61–0.76) | 0.67 (0.65–0.74) |
| Relist: controllers, s | 3.70 (3.57–3.95) | 3.64 (3.60–4.08) |
| Write p99 during the resume, ms | 13.4 (11.7–15.6) | 12.4 (12.3–13.1) |
| Write p99 during the relist, ms | 20.2 (15.4–20.2) | 19.0 (15.4–23.5) |
| No fault: write to event, p99, ms | 6.8 (6.8–7.2) | 6.8 (6.3–6.9) |

Most of those fixes concern calls that a cache passes on, which this workload does not time. Their entries count the added round trips.

## The redesigns of 0.6.0

Timelines, the record of collections, the store's check of values, the barrier for a slice's reader and the `Source` seam together leave a restart of `nodes` as it was. None was timed by itself.
These are three alternating runs of 3f3ded34 and 226f3dd4 under one simulator, with TLS and gzip, [pinned](yardstick.md), on 32 cores that ran nothing else. No promise was broken.

| Median (range) | 3f3ded34 | 226f3dd4 |
| --- | --- | --- |
| Resume: whole nodes' p99, s | 1.72 (1.55 to 1.76) | 1.73 (1.60 to 1.79) |
| The caches' core-seconds until that is fresh | 20.5 (19.7 to 21.0) | 20.7 (19.0 to 21.3) |
| Relist: whole nodes' p99, s | 8.4 (8.2 to 9.2) | 8.1 (8.0 to 8.9) |
| No fault: the caches' cores | 6.0 (5.9 to 6.1) | 6.1 (5.9 to 6.4) |
| No fault: the stores' cores | 2.76 (2.74 to 2.79) | 2.80 (2.78 to 2.83) |
| No fault: write p99, ms | 7.8 (6.5 to 7.9) | 8.2 (7.7 to 8.9) |

The last two rows are slightly worse in all three pairs. Nothing was timed in front of etcd, where a resume now waits for a probe, nor in front of kube-apiserver.
