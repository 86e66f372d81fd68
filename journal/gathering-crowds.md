# Those who are back leave room for those who are not

**Result.** [One budget](crowd-budget.md) has since replaced these periods. While hundreds of watchers join a crowd, it writes a third as often, and its events are up to 200 ms late instead of 64. The initial sync also gives way to a storm of connections.
The two gain about a tenth each, which is near the noise. Doing without [huge pages](#huge-pages) in a cache's first minute was a third change, which we took out again.
**8,000 real nodes now resume in 6.1 s,** where one earlier run took 10.7. That is 2.3 times as long as 4,000 take, which **misses the goal** of 2.2. The relist of 8,000, at 22 s, is no quicker.

## The problem

After [the spare dials](spare-dials.md) were settled, 4,000 real nodes resumed in 2.8 s, but 8,000 in 10.7 s (ff8c22bc, one run, 32 cores). At that size the events for all nodes take two thirds of the machine, so the storm
slows down as it goes. Once it has lasted 8 s, Go gives up the dials that it made during the outage, and makes them all again.

## What each change gains

All ran on a machine whose other cores were overloaded with builds, under `perf`. Each figure is one restart.

| | Nodes; cores | Without: p99, s; the caches' core-seconds | With |
| --- | --- | --- | --- |
| Longer periods while a crowd gathers | 4,000; 12 | 10.0, 7.1; 50, 34. Two earlier runs: 8.1, 8.5; 38, 40 | 6.7, 7.7; 31, 35. A later run: 8.5; 39 |
| The initial sync gives way to connections, and a spare dial makes no error with a backtrace. These two were not measured apart | 2,000; 16 | 2.26; 15.4 | 2.33, 2.16; 13.9, 13.7 |

The signal is connections that join a crowd, and not dials, because anybody can dial. A relist has [its own signal](ultra.md), the queue for initial states, which a resume never has.

That queue also decides who is passed on to a peer. With real nodes, a peer's queue was empty only because its clients still waited for handshakes. In four first syncs of 4,000 nodes on 12 cores, 211 to 13,535 watches
were moved there, and away for up to 9 s. A cache's report now includes its waiting dials, and one more such run lost 10.

## Huge pages

With 67 GB in the page cache, over half of a starting cache's profile was the kernel compacting memory for huge pages. Any machine that has run for a while can be like that, and a freshly started one is not.

| Resume of real nodes: p99, s; the caches' core-seconds | Huge pages | None |
| --- | --- | --- |
| That machine, 2,000 nodes, one run each | 3.75; 31 | 2.26; 15 |
| A fresh one, 4,000 nodes, medians of three alternating runs | 2.79; 39 | 2.82; 41 |
| The same: relist | 8.7; 106 | 8.2; 105 |
| The same with no fault: the caches' cores | 4.3 (4.2 to 4.4) | 4.7 (4.0 to 4.8) |

They [help a running cache](packed-values.md#huge-pages), so 4054d037 did without them only for a minute. **That was the wrong choice, and dd824016 undoes it.** We had judged by one pair of runs on a machine
full of builds, and by the one workload that did not mind. Others did:

| Alternating runs | Huge pages | None for a minute |
| --- | --- | --- |
| `nodes`, pinned, on a fresh machine, medians of three: resume, s; core-seconds | 1.55; 18.7 | 1.70; 20.3 |
| The same: relist, s; cores with no fault | 6.44; 6.0 | 6.87; 6.8 |
| 2,500 stock nodes on 16 cores, with 51 GB in the page cache and 72 free: resume, s | 3.1, 2.8 | 6.0, and 5.1 just before |
| The same: the caches' core-seconds; handshakes a node | 18, 17; 4.1, 3.8 | 32, 27; 9.8, 7.9 |

A second run without them printed no figures. The stock nodes lose so much because a slower cache reaches the limit of 2 s on parking, and then answers all [spare dials](spare-dials.md).
The cost on a fragmented machine is back, as in 0.5.0. A process cannot ask for huge pages only if they are free. The kernel's `defrag=defer` means just that, so the manual recommends it, though we have not measured it.

## All together

4054d037 ran three times at each size, on 32 idle cores. All runs were valid, and no promise was broken. [Spare dials](spare-dials.md#the-last-measurements) has the command and the other figures.
ff8c22bc ran earlier, not in turn with it, and other changes lie between the two.

| Real nodes | 4,000: ff8c22bc, medians | 4,000: 4054d037 | 8,000: ff8c22bc, one run | 8,000: 4054d037 |
| --- | --- | --- | --- | --- |
| Resume: p99, s | 2.79 | 2.95, 2.67, 2.46 | 10.7 | 6.07, 6.20, 6.07 |
| The caches' core-seconds | 39 | 41.4, 39.4, 38.6 | | 74, 76, 74 |
| Relist: p99, s | 8.7 | 8.13, 8.77, 8.29 | 21 | 21.8, 22.2, 23.7 |
| Lost watches | 0 | 0, 0, 0 | | 0, 4 (not traced), 0 |

## What it costs elsewhere

**Frugal nodes gained nothing in a resume, and cost more with no fault.** This is `nodes` with TLS and gzip on a fresh machine: 12 cores for the caches, 4 for the stores and 16 for the clients. There were three alternating runs, all valid.

| Median (range) | 3f3ded34 | d8582f5c |
| --- | --- | --- |
| Resume: whole nodes' p99, s | 1.75 (1.66 to 1.88) | 1.72 (1.71 to 1.89) |
| The caches' core-seconds until fresh | 20.5 (20.3 to 25.7) | 21.5 (20.5 to 22.5) |
| Relist: a node's pods; whole nodes, s | 3.6; 8.3 | 2.9; 7.8 |
| No fault: the caches' cores | 5.9 (5.8 to 6.3) | **6.6** (6.2 to 6.8) |

[An earlier build](shared-past.md#at-full-size) had 0.92 of the baseline's core-seconds and 0.98 of its cores. The whole run lies within the caches' first minute, and the [small pages](#huge-pages) proved to be the cause.

## What is left

With 1,600 real nodes and all processes on three cores, a resume took 18, 22 and 32 s before these changes, and frugal nodes 5.5 and 7.0. The goal was 1.5 times. The simulator and HAProxy alone need about 4 s of those cores
for 35,200 dials, so the first wave times out. One of those runs lost 248 watches, which was not traced.
