# One past for a storm of resumes

**Result.** A restarted full cache serves a storm of resumes from one past of all keys, and keeps slices for small storms and long pasts. One cache on four cores went from 5.6 core-seconds to 3.5.
**At full size the gain was only 8%,** far short of the goal. It narrows the choice of own pasts in [starting-without-state](starting-without-state.md). The cost with no fault, and that of opening a watch, did not fall.

## The problem

A node has 18 watches, and 15 of them have a slice of their own. Each cost the cache a join, an entry under one lock and a small history, mostly to learn that nothing had changed.
The past of all keys for an outage of 2 s is about 20,000 events, however many read it.

## At full size

`nodes` with TLS and gzip, on 32 cores that ran nothing else: 12 for the three caches, 4 for the stores and 16 for the clients. Three alternating runs, all valid. The newer build also has every other change since the older one.

| Median (range) | 3f3ded34 | ca00145b | Goal |
| --- | --- | --- | --- |
| The caches' core-seconds until fresh | 21.5 (19.8 to 23.3) | 19.7 (19.6 to 20.1) | about 11 |
| Whole nodes, p99, s | 1.78 (1.67 to 2.05) | 1.63 (1.62 to 1.69) | |
| The stores' core-seconds until fresh | 6.3 (5.9 to 7.1) | 5.3 (5.0 to 5.5) | |
| No fault: the caches' cores | 6.3 (6.2 to 6.6) | 6.2 (6.0 to 6.6) | 3.8 |
| No fault: write to event for pods; for endpoint slices, p99, ms | 16; 71 | 14; 70 | no later |

## What each change gains

One cache's share of `nodes` with TLS and gzip: 2,667 nodes, 233,000 pods and 3,000 writes a second. The cache had 4 cores, the stores 4 and the clients 8. The machine's other 16 cores were
overloaded with builds. Each figure is one restart, and the builds did not alternate.

| | The cache's core-seconds until fresh | Whole nodes, p99, s |
| --- | --- | --- |
| Slices (f05b326f), under `perf` | 7.8 | 1.84 |
| The refill gives way to the storm, and a search takes one lock for 32 blocks. These two were not measured apart | 5.3, 5.6, 5.9 | 1.45, 1.52, 1.61 |
| And the shared past, under `perf` | 4.7 | 1.21 |
| **And a watcher passes over other collections' events** | 4.0, 3.5, 2.8 | 1.00, 0.88, 0.71 |

The last row was a surprise. An event's Bloom filter lets through about one pod in 200 for any topic, so each watcher of one secret read about a hundred pods from cold memory. That was a tenth of the profile.
Testing the collection's topic in the same filter removes them.

## Where slices stay

These ran unpinned on the overloaded cores, except the first, so only large differences count. The shared past was then taken after one resume for each 64 KiB of it.

| Caches' core-seconds; p99, s | Slices | Shared, up to 192 MiB | Shared, up to 1,000 MiB |
| --- | --- | --- | --- |
| The same nodes after an outage of 10 s | 12.4; 2.35 | 10.5; 1.89 | |
| Eight caches with 2,700 watches each, 1,500 writes a second | 4.8, 5.7; 1.4, 1.3 | 8.8, 5.9; 3.1, 1.9 | |
| 2,667 agents, pods of 50 KB, an outage of 20 s | 3.1; 3.2 | 3.2; 2.6 | 3.0; 4.3 |

In the last row the past was larger than its resumes had paid for, so all three probably ran on slices. It shows the noise, and that the rule leaves that case alone.

Neither design wins everywhere, and a cache cannot know how many will resume. So it rents before it buys: resumes take slices until they have paid for the whole past.
Our first price guessed that a storm would bring four times as many as had come. The eight caches showed what that costs when it does not, and Tidewater's agents are such a case. **The price is now 8 KiB,**
which by calculation leaves about a sixth of these nodes' watches on slices. Only the table of the full size includes that.

## What is left

With the shared past, handshakes are over a third of the profile, and no other function of ours has more than 3%.

**With no fault** the same cache takes 2.0 to 2.1 cores, before and after. The goal was 0.6 of that.

| Share | Work |
| --- | --- |
| 46% | The kernel, for about 46,000 writes a second. Nearly half of that is waking threads, which on loopback includes the readers' |
| 14% | The feed's threads, with their part of the kernel |
| 8% | Finding and joining each watcher's events |
| 6% | TLS records |
| the rest | HTTP/2, the scheduler, tokio, gzip and the allocator, each under 4% |

The kernel and the feed alone are near the goal, so only fewer writes can reach it, and those make events later. These were judged from the profile, and not built:

| Option | Why not |
| --- | --- |
| A crowd's batch is made once, and its members skip their cursors past it | About 5%, for a second way to get events exactly right |
| A connection's period starts with its first event, and not on a fixed beat | 12 to 23% fewer writes, but the mean delay rises by up to a third |

**Opening a watch** still costs 12 to 15 times the floor in `tidemark bench roofline` (one run each, 19 µs at efa310df and 25 now, while a connection went from 263 to 316 on the same busy machine). Nothing here changed that path.
