# What the fixes of 0.7.0 cost

**The problem.** The release has some 400 fixes, and several took away a trick that made 0.6.0 fast or small. We keep them whatever they cost, but users need the figures.

**The method.** e512f444 (0.6.0) and 62f9f7e1 took turns on one otherwise idle machine with 32 virtual cores (AMD EPYC). Each ran its own
`scripts/release-figures . SEED restarts real-half writes`, with the seeds 1 to 3. The benchmark's load is the same in both. Every run was valid, and none lost a watch.
No run was left out. The three are given in the order of their seeds.

| | 0.6.0 | 62f9f7e1 | Ratio of the medians |
| --- | --- | --- | --- |
| **`restarts`: 8,000 agents, 400,000 pods** | | | |
| Resume, s | 0.29, 0.27, 0.25 | 0.26, 0.27, 0.26 | 0.96 |
| Resume, controllers, s | 0.46, 0.34, 0.42 | 0.42, 0.45, 0.44 | 1.05 |
| The caches' core-seconds for that | 12.4, 12.1, 11.6 | 17.2, 16.4, 17.0 | 1.40 |
| The members' | 6.7, 6.5, 6.2 | 9.2, 8.4, 9.3 | 1.41 |
| Write p99 meanwhile, ms | 12.6, 13.5, 12.1 | 22.9, 20.0, 17.9 | 1.59 |
| Relist, s | 0.62, 0.71, 0.59 | 0.76, 0.80, 0.73 | 1.23 |
| Relist, controllers, s | 3.67, 3.60, 3.41 | 4.12, 4.00, 3.86 | 1.11 |
| Write p99 meanwhile, ms | 19.8, 21.0, 20.3 | 30.5, 29.2, 26.3 | 1.44 |
| With no fault: the members' cores | 1.99, 1.99, 1.95 | 2.33, 2.25, 2.39 | 1.17 |
| With no fault: events' p99, ms | 4.8, 5.1, 4.0 | 6.1, 5.5, 5.5 | 1.15 |
| A member's peak memory, MB | 1,265, 1,248, 1,277 | 2,445, 2,425, 2,432 | 1.92 |
| A cache's | 1,532, 1,571, 1,571 | 2,785, 2,800, 2,781 | 1.77 |
| **`real-half`: 4,000 real nodes, 200,000 pods** | | | |
| Resume, s | 2.64, 2.98, 2.64 | 3.70, 3.81, 3.35 | 1.40 |
| Handshakes for each node | 3.46, 3.49, 3.42 | 3.85, 4.90, 3.58 | 1.11 |
| Relist, s | 9.01, 8.91, 8.87 | 10.7, 9.91, 9.20 | 1.11 |
| With no fault: events' p99, ms | 8.4, 11.4, 8.8 | 20.4, 10.1, 10.0 | 1.15 |
| A member's peak memory, MB | 967, 1,039, 1,020 | 1,357, 1,365, 1,365 | 1.34 |
| A cache's | 1,774, 1,747, 1,745 | 2,172, 2,136, 2,465 | 1.24 |
| **`writes`: the store alone, 50,000 pods** | | | |
| `few`, writes a second | 17,609, 16,758, 18,025 | 14,411, 13,990, 13,818 | 0.79 |
| `flat-out` | 44,314, 43,265, 42,470 | 31,557, 33,919, 32,897 | 0.76 |
| `crowd` | 72,326, 75,809, 79,716 | 63,228, 66,262, 62,727 | 0.83 |
| p99 at 3,300 writes a second, ms | 5.4, 5.3, 5.2 | 6.7, 6.5, 6.1 | 1.23 |

**Which fix costs what** was not measured, since only the two ends were built. These are our guesses:

- The memory, and the work of a copy, come from [compressing each value by itself](no-shared-bases.md). We had estimated 1.2 to 1.7 times the memory, and that was too low.
- The store's rate has that cause too, and the round trip that each write now makes to its client.
- Real nodes resume a second later. They make more handshakes, and the balancer now obeys the caches' weights.

The [sizing rules](../docs/deployment.md#sizing) still hold. They give 8 GB for this load, because they never counted on compression.

## The released code

500d1cab has the release's last change to the servers. We repeated the runs with it, in the same way. Every run was valid, none lost a watch, and none was left out. We did not collect peak memory this time.

| | 0.6.0 | 500d1cab | Ratio of the medians |
| --- | --- | --- | --- |
| **`restarts`** | | | |
| Resume, s | 0.25, 0.25, 0.25 | 0.26, 0.27, 0.26 | 1.04 |
| Resume, controllers, s | 0.40, 0.37, 0.33 | 0.47, 0.45, 0.44 | 1.22 |
| The caches' core-seconds for that | 11.5, 11.4, 11.4 | 15.9, 17.3, 16.9 | 1.48 |
| Write p99 meanwhile, ms | 10.9, 10.2, 11.4 | 19.6, 17.4, 21.9 | 1.80 |
| Relist, s | 0.58, 0.64, 0.60 | 0.72, 0.77, 0.76 | 1.27 |
| Relist, controllers, s | 3.59, 3.35, 3.40 | 3.74, 3.82, 3.94 | 1.12 |
| **`real-half`** | | | |
| Resume, s | 2.73, 3.08, 2.96 | 3.50, 2.80, 3.21 | 1.08 |
| Write p99 meanwhile, ms | 29.3, 34.3, 33.1 | 63.5, 61.1, 54.6 | 1.85 |
| Relist, s | 10.6, 8.71, 10.6 | 8.86, 10.2, 11.5 | 0.96 |
| **`writes`** | | | |
| `few`, writes a second | 17,601, 16,965, 16,779 | 14,961, 15,709, 13,807 | 0.88 |
| `flat-out` | 42,408, 40,925, 42,012 | 34,348, 33,767, 31,619 | 0.80 |
| `crowd` | 80,617, 78,160, 76,740 | 70,640, 69,272, 62,400 | 0.89 |

The real nodes' resume is 8% slower here and was 40% slower above. Both builds moved, and we know of no change that would help, so we take the difference for noise.

No cache in these runs lives for a minute. So they miss [the cost of returning memory](bugs/idle_cache_keeps_its_peak.md), which a tester measured beside other load: 8 to 15% more processor time for lists, and 18 to 21% for scans.

## The store's rate since then

One run of `writes` for each build, on 32 quiet cores. **The goal of 1.3 times is missed.** No change was made for its sake, and we take the gain to come from [smaller values](fixed-bases.md).

| | 1d128150 | 001485e9 | Ratio |
| --- | --- | --- | --- |
| `few`, writes a second | 15,186 | 16,391 | 1.08 |
| `flat-out` | 34,791 | 41,814 | 1.20 |
| Its median, ms | 7.0 | 5.8 | |
| `crowd` | 70,684 | 77,439 | 1.10 |

Each member took three cores, and the simulator under five. So the 256 writers wait, and only a shorter path would raise their rate. In a profile on a busy machine, packing led with 6%, and finding keys had 3%.
What is new in that path since 0.6.0 is the [round trip to the client](bugs/proxy_makes_client_write_twice.md) before each write. It keeps a write from being made twice, so it stays.
