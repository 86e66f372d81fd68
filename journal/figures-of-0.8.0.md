# Figures of 0.8.0

**Result.** Against 0.7.0, an upgrade no longer makes the fleet relist, real nodes on few cores resume in a third of the time, and a pod takes 0.58 of the memory. **Most goals were missed, and many were not measured.**
On a calm day the caches still cost more than they save, up to the 5,000 nodes that we tried. [The manual](../docs/performance.md) defines the figures.

## Method

`scripts/release-figures` ran the builds in turn, with the newer benchmarks and each build's own HAProxy file. There were three sittings, each on a fresh machine with 32 virtual cores (AMD EPYC) that ran nothing else.
0.7.0 is 1d128150. Runs are given in order, and none was left out. Times are p99, or the last controller's.

| Sitting | Build | Beside it | The host held the machine back, core-seconds in each round |
| --- | --- | --- | --- |
| A | 4e689641 | 0.7.0 | 255, 6, 5; and in 0.7.0's rounds 563, 4, 2 |
| B | f5200a51 | The peers, and the first version, d9b89de | 7, 82, 8, 20; and in d9b89de's 1, 4, 35 |
| C | 7fa6ee46 | 0.7.0 | 65, 10, 2; and in 0.7.0's 9, 7, 0 |

**On one machine, only [`capped`](#the-released-servers) also ran on the released servers, b4555431.** f5200a51 and 7fa6ee46 have 63d93d1c, a change to the replay that was then taken back. It can bear on every row in front of kube-apiserver.
The release also has some fixes that all three lack. The figures of memory are from 4e689641, on four cores of a busy machine.

The README's plot has the median of `stock-all`. Where there were two runs, it has our worse one and the peer's better one.

## Goals

A ratio is that of the medians, to 0.7.0. A figure marked † is from an earlier build, in the linked entry.

| Upgrades, dead machines and long outages | Goal | Measured | |
| --- | --- | --- | --- |
| An upgrade: informers of unchanged kinds that relist | Under 1% | None from 1.34 to 1.37. At 20,000 nodes, 5.3% of the pods' | Met at 5,000 nodes only |
| The longest interruption | 2 s | 3.7 s at p99. At 20,000 nodes, 17 s | Missed |
| A dead machine | 5 s | 4.2 s, in one run. At 20,000 nodes, 9.7 to 22 s | Met once at 5,000 nodes only |
| A frozen one | 8 s | [3.6 s with 200 nodes](lost-machines.md) † | Not measured at size |
| Everything away for 300 s | 5 s after kube-apiserver | | Not measured |
| The caches away for 36, 60 or 300 s | 0.5× | [0.62× after 60 s](where-the-time-goes.md#on-one-machine) † | Missed; the others not measured |
| `relist` | 0.5× | | Not measured |
| A cold start with only the API | Twice one list | [2.3 to 3.6 times](cold-start-with-the-api.md) † | Missed |

| The restart in front of Kubernetes | Goal | Measured | |
| --- | --- | --- | --- |
| `capped`: nodes; the controller | 0.35×; 0.5× | 0.47×; 0.74× | Missed |
| Its caches' cores with no fault | 0.5× | 1.00× | Missed |
| Its relists; write p99; an administrator's slowest list | None worse; the last within 1 s | None; 1.9×; 2.8 s | Met; missed; missed |
| `outage`: nodes; the controller | 0.5× each | 5.4 s; 9.7 s, in one run. 0.7.0 took [12.1 and 15.9](where-the-time-goes.md#on-one-machine) on another machine | Not shown |
| `capped-slow` | 0.35× | | Not measured |
| What etcd sends when six caches start | 1.2 copies | [1.01](read-once.md) †, and see `capped` below for three | Not measured on quiet cores |
| A cache that joins | No copy, no replay | [One paced copy, once it is ready](read-once.md) † | Missed |
| The smallest calm fleet at which caches cost no more | 1,000 nodes | None: 1.21 times the cores at 5,000 | Missed |
| 20,000 nodes after 30 s away | 10 s | See [below](#between-machines) | Missed |

| Real nodes | Goal | Measured | |
| --- | --- | --- | --- |
| `real-pinned`: resume; the caches' core-seconds | 0.12× each | 0.34×; 0.40× | Missed |
| Its relist | 0.4× | 0.84× | Missed |
| Its resume, against half the nodes | 2.2 times | | Not measured |
| Handshakes for each node | 2.5 | 2.29 | Met |
| No fault: the caches' cores; the balancers' | 0.5×; 0.6× | 0.65×; 0.46×, and a pod's event is sooner | Missed; met |
| `real`: resume; relist | 0.6×; 0.5× | | Not measured |
| `stock` | 0.5× | 0.87×, which is within the noise | Missed |
| Its failed writes and renewals, also at shared addresses | No more | | Not measured |
| Lost watches when starved, and behind edges | None in five seeds | [Up to 116 and 796](shedding-in-storms.md) †. None in `real-pinned` | Missed |
| 100,000 real nodes | 5 s | | Not measured |

| Data | Goal | Measured | |
| --- | --- | --- | --- |
| A real pod in a member; in a cache | 0.55× | 0.58×; 0.59× | Missed |
| A lease | 0.65× | 0.68×; 0.69× | Missed, though [an earlier run](fixed-bases.md) met it |
| Peak memory in `restarts` | 0.7× | 0.66×; 0.68× | Met |
| A list in JSON: processor time; first byte | 0.35×; 0.1× | 0.38×; 0.29×, on busy cores | Missed |
| Ten million objects, from a member's start | 0.2× | | Not measured |
| `10gb`, relist: agents; controllers | 0.5×; 0.6× | 0.75×; 0.83× | Missed |
| `writes`, flat out | 1.3× | 1.17× | Missed |
| A list in protobuf | No slower | 0.82× the processor time, on busy cores | Met |

## Worse than 0.7.0

- **Endpoint slices reach real nodes five times later** on full cores. That is the price of [the crowds' budget](crowd-budget.md).
- **The members took 1.4 times the cores with no fault,** in `restarts` and `real-pinned`, in every run. That phase lasts 6 s, so a snapshot may fall into it, but we did not trace it.
  `10gb` does not show it. Nor did one pair of `restarts` at half its size on four busy cores, where both builds took 1.23 cores over 90 s.
- In `stock`, more requests got no answer: 403 to 1,050 against 360 and 551. That count includes those that the kill cut off.
- Events' p99 in `restarts` rose from 5.1 to 6.7 ms.
- In two resumes of `10gb`, the caches took over 60 core-seconds in place of 14. The resume was no slower, and [0.6.0 showed the same](figures-of-0.6.0.md#worse-than-050).
- In `capped`, the write p99 was higher in four pairs of five, and [more renewals of leases failed](#the-released-servers).

`stock-all` took 14.5 s where [0.6.0 took 11.9](figures-of-0.6.0.md#in-front-of-kubernetes) on another machine. kube-apiserver's own start explains about half of that.

## Sitting A

| Row | Figure | 0.7.0 | 4e689641 |
| --- | --- | --- | --- |
| `real-pinned` | Resume, s | 23.9, 22.3, 29.8 | 9.85, 7.50, 8.01 |
| | Controllers, s | 21.7, 21.5, 14.9 | 1.97, 1.01, 2.31 |
| | The caches' core-seconds | 94, 89, 118 | 38, 30, 37 |
| | Handshakes for a node | 7.65, 7.33, 7.83 | 2.39, 2.24, 2.29 |
| | Relist, s | 26.2, 39.4, 26.7 | 29.7, 20.3, 22.3 |
| | Controllers, s | 23.6, 23.9, 21.3 | 23.4, 12.5, 12.0 |
| | Lost watches | 4, 179, 0 | 0, 0, 0 |
| | No fault: the caches' cores | 3.60, 3.37, 3.43 | 2.29, 2.23, 2.23 |
| | The members' | 1.88, 1.74, 1.78 | 2.49, 2.49, 2.50 |
| | The balancers' | 3.62, 3.40, 3.30 | 1.59, 1.49, 1.56 |
| | p99 of a pod's event, ms | 79, 57, 102 | 11.8, 9.8, 11.4 |
| | Of a slice's | 109, 83, 147 | 556, 556, 552 |
| `restarts` | Resume, s | 0.27, 0.26, 0.27 | 0.29, 0.27, 0.27 |
| | Controllers, s | 0.51, 0.35, 0.46 | 0.61, 0.38, 0.33 |
| | Relist, s | 1.17, 0.73, 0.72 | 0.78, 0.61, 0.65 |
| | Controllers, s | 6.58, 3.80, 3.69 | 4.28, 3.34, 3.57 |
| | Write p99 meanwhile, ms | 57, 24, 29 | 46, 26, 33 |
| | No fault: the caches' cores | 2.72, 2.38, 2.37 | 3.16, 2.23, 2.17 |
| | The members' | 2.39, 2.26, 2.25 | 3.83, 3.27, 3.26 |
| | Events' p99, ms | 7.3, 5.1, 4.8 | 12.5, 6.6, 6.7 |
| | A member's peak, MB | 2,459, 2,429, 2,455 | 1,620, 1,597, 1,628 |
| | A cache's | 2,836, 2,817, 2,847 | 1,920, 1,864, 1,952 |
| `10gb` | Resume, s | 0.53, 0.45, 0.52 | 0.56, 0.42, 0.47 |
| | Controllers, s | 1.35, 1.08, 1.29 | 1.14, 1.08, 1.10 |
| | The caches' core-seconds | 14, 12, 14 | 14, 61, 63 |
| | Relist, s | 5.37, 3.84, 3.50 | 3.82, 2.82, 2.88 |
| | Controllers, s | 24.8, 18.4, 17.6 | 20.6, 15.3, 14.4 |
| | No fault: the members' cores | 8.36, 6.66, 6.10 | 5.53, 6.52, 6.45 |
| | A cache's peak, MB | 11,063, 10,514, 10,157 | 8,198, 8,026, 8,039 |
| `upgrade` | Longest interruption, s | 16.6 | 3.70, 2.33, 4.31 |
| | An informer's longest wait for a write, s | 15.4 | 1.91, 1.89, 2.64 |
| | Informers that relisted, % | 100 | 7.14 in each: those of CSI drivers |
| | Write p99, ms | 51 | 30, 18, 18 |

## Sitting B

| Row | Figure | d9b89de, or the peer | f5200a51 |
| --- | --- | --- | --- |
| `restarts` | Resume, s | 2.37, 2.14, 2.27 | 0.27, 0.27, 0.28 |
| | Controllers, s | 2.21, 2.01, 2.04 | 0.44, 0.32, 0.35 |
| | Relist, s | 1.88, 1.83, 1.90 | 0.60, 0.60, 0.62 |
| | Controllers, s | 4.41, 4.62, 4.72 | 3.51, 3.49, 3.52 |
| | No fault: events' p99, ms | 8.6, 22.8, 13.2 | 6.3, 6.5, 6.8 |
| | The members' cores | 3.66, 3.71, 3.65 | 3.27, 3.26, 3.19 |
| | A cache's peak, MB | 3,209, 3,176, 3,262 | 1,876, 1,852, 1,910 |
| `stock-all` | Nodes, s | 93.4, 101.3 | 15.8, 11.6, 14.5 |
| | The first kube-apiserver was ready, s | 11.3, 13.4 | 12.8, 9.9, 11.3 |
| | The kube-apiservers' core-seconds | 1,241, 1,308 | 152, 151, 152 |
| | Requests that were refused | 90,126, 67,906 | 40,912, 656, 24,718 |
| | An administrator's slowest get, s | 12.2, 19.0 | 13.1, 10.4, 13.2 |
| | Write p99, ms | 43, 48 | 56, 53, 66 |
| With `SHRINK=3` | Nodes; the first kube-apiserver, s | 22.5; 7.7 | 9.3; 5.1 |
| With `SHRINK=10` | The same | 7.1; 2.8 | 4.5; 3.0 |
| `calm-5000` | Cores: caches; etcd; kube-apiservers | 0; 2.65; 4.31 | 1.93; 3.30; 3.17 |
| `informers` | Resume, s | 4.59, 4.58 | 0.25, 0.26 |
| | Controllers, s | 7.90, 7.50 | 0.25, 0.20 |
| | Relist, s | 3.65, 3.29 | 0.53, 0.55 |
| | Controllers, s | 15.6, 15.3 | 3.69, 3.62 |
| `writes`, beside etcd | A second: few writers; flat out; a crowd | 5,949; 11,128; 15,713 | 12,307; 22,207; 40,354 |

That run of `writes` was in the round that the host held back most, so sitting C repeats it.

## Sitting C

| Row | Figure | 0.7.0 | 7fa6ee46 |
| --- | --- | --- | --- |
| `capped` | Nodes, s | 17.5, 18.0 | 8.49, 7.11 |
| | The controller, s | 21.0, 15.6 | 13.8, 11.1 |
| | Write p99, ms | 107, 69 | 138, 74 |
| | An administrator's slowest list, s | 3.89, 1.77 | 1.52, 2.39 |
| | Renewals of leases that failed | 137, 45 | 122, 74 |
| | Copies that etcd sent | 3.90, 3.85 | 1.35, 1.37 |
| | The caches' cores with no fault | 2.96, 2.92 | 3.00, 2.78 |
| `stock` | Nodes, s | 8.86, 6.07 | 6.23, 7.46, 6.46 |
| | Handshakes for a node | 9.53, 7.38 | 4.66, 6.01, 4.76 |
| | The caches' core-seconds | 75, 51 | 49, 58, 50 |
| | Requests with no answer, from the kill on | 551, 360 | 403, 1,050, 870 |
| | Write p99, ms | 96, 62 | 49, 42, 52 |
| `outage` | Nodes; the controller, s | Not run | 5.37; 9.71 |
| | Write p99, ms; an administrator's slowest list, s | | 147; 1.34 |
| `dead-machine` | Nodes: half, 99%, the last, s | Not run | 2.95, 4.17, 5.57 |
| | Informers that relisted, %; write p99, ms | | 0.26; 1,113 |
| | Renewals of leases that failed | | 1,393 |

No informer relisted in `capped`, `stock` or `outage`.

| `writes` | 0.7.0 | 7fa6ee46 | etcd |
| --- | --- | --- | --- |
| A second: few writers | 15,336, 15,224, 15,385 | 15,519, 16,385, 16,058 | 8,853, 8,603, 8,907 |
| Flat out | 34,016, 34,655, 34,604 | 40,423, 41,119, 40,185 | 16,555, 16,309, 16,933 |
| A crowd | 71,988, 71,052, 70,877 | 76,457, 76,982, 76,494 | 22,935, 22,434, 23,095 |
| p99 at 3,300 a second, ms | 5.8, 5.5, 6.2 | 6.1, 4.8, 5.6 | 31.6, 16.2, 18.6 |

## The released servers

`capped` ran once more, on b4555431 in turn with 0.7.0, on a fourth such machine. The seeds were 1 to 3, and no informer relisted.

| Each run | 0.7.0 | b4555431 | Ratio of the medians |
| --- | --- | --- | --- |
| Nodes, s | 17.7, 18.0, 18.1 | 7.5, 8.5, 9.0 | 0.47 |
| The controller, s | 19.0, 16.2, 16.9 | 10.1, 12.5, 13.6 | 0.74 |
| Copies that etcd sent | 3.80, 3.86, 3.82 | 1.31, 1.36, 1.37 | 0.36 |
| Write p99, ms | 86, 83, 130 | 75, 259, 162 | **1.88** |
| An administrator's slowest list, s | 1.8, 3.7, 2.0 | 1.4, 2.8, 5.9 | **1.38** |
| Renewals of leases that failed | 45, 36, 83 | 91, 213, 85 | **2.02** |
| The caches' cores with no fault | 3.25, 3.05, 2.95 | 3.08, 2.84, 3.05 | 1.00 |
| The host held the machine back, core-seconds | 7, 8, 230 | 1,815, 88, 21 | |

An informer's longest wait for a write was worse in every run too: 0.42 to 1.27 s at p99, against 0.13 to 0.33. None of these regressions is traced.

## Memory

`tidemark bench footprint --scale 0.5`, and `footprint-leases`. Bytes are after a restart.

| For each object | 0.7.0 | 4e689641 |
| --- | --- | --- |
| A pod in a member | 5,380, 5,392, 5,399 | 3,107, 3,124, 3,116 |
| In a cache | 5,374, 5,375, 5,373 | 3,148, 3,212, 3,151 |
| A lease in a member | 1,167, 1,172, 1,145 | 791, 794, 755 |
| In a cache | 1,088, 1,042, 1,060 | 733, 743, 732 |
| A list of pods in protobuf, core-µs | 7.6, 7.3, 6.7 | 5.5, 6.0, 7.9 |
| In JSON | 77, 74, 63 | 28, 31, 28 |
| That list's first byte, s | 8.9, 7.3, 6.5 | 1.2, 2.1, 2.8 |

## Between machines

[Where the time goes](where-the-time-goes.md#the-release) has each run with 20,000 stock nodes. The manual's outages are with b4555431, its dead machine with 6557f457, and its upgrade with 69bbad51.
The outages of 72 and 84 s are with 69bbad51 and 51a85c79, and the two other dead machines with 4e689641.

## Not run

Time ran out before `ten-million`, `all-away-300`, `six-caches`, `join`, `frozen-machine`, `capped-slow`, `relist` and `real`. `tidewater` is the relist of `restarts`, and did not run by itself.
