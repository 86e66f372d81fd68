# A store of 25 GB at 50,000 writes a second

**Problem.** Million needs 50,000 durable writes a second with p99 under 25 ms on 8-core machines, and 25 GB in 32 GB also while a
member restarts. At 15,000 writes of 5 KB, p99 between machines was 53 ms.

**Method.** Three members and one writer, each on a virtual machine of 8 cores (AMD EPYC, 2 ms a round trip through tunnels). A build
that logged every apply, sync and turn of the engine over 8 ms, profiles by thread, and different settings on the three members in one
run. The machines differed by up to a half in speed, so those comparisons show only large effects. Every figure is one run.

## Result

`tidemark bench writes-million`, with two more phases between its own. "Before" already has the first four changes of the next table,
and narrower nodes.

| Writes a second | p99 before, ms | p99 after | p50 after |
|---|---|---|---|
| 15,000 | 14.2 | 12.2 | 6.3 |
| 30,000 | 323 | 59 | 8.9 |
| 40,000 | 1,227 | 81 | 10.9 |
| 50,000 | 854 | 341 | 17.7 |

The rate and the memory are met, and **the p99 is missed**. A member peaked at 11.5 GB. A killed one served again after 34 s with no
writes running, and peaked at 11.0 GB. On an earlier build, under 30,000 writes a second, that took 72 s and 15 GB. The simulator's pods
pack well, and data that does not would not fit. "After" set the allocator through its environment to never return memory, where
756ae45 returns it after a minute.

With 10 GB and 15,000 writes of 5 KB, p99 by phase was 65, 101 and 31 ms on 7ee7878, and 14, 18 and 24 ms afterwards. But two later
seconds of that run had over 100 ms, and shorter runs had phases from 13 to 130 ms. The reason is under "The rest of the tail".

## What the applier did

At 50,000 writes a second it took 19 µs a write, so one core was full. About 14 were the tree. Each cold page that it touched cost about
70 ns even when the reads overlapped, so what counts is how many it touches.

Only the last two changes were measured one by one. The result above is the sum of several.

| Change | Why | By itself |
|---|---|---|
| Values are packed while a snapshot loads or a log replays | Unpacked, 25 GB and its history do not fit. [This was rejected before](store-restart.md#packing-values-while-a-snapshot-loads) for not being faster | Unmeasured |
| Trimmed history is freed by whoever holds an older view, on another thread | A checkpoint's nodes are all cold | Unmeasured |
| Retention runs apart from Raft's task | It walked the window there | Unmeasured |
| A group's keys are looked up in step (7ee7878, replaced in 756ae45) | Not enough: the applier still made every miss | Unmeasured |
| A second thread decodes commands and finds their positions in the state before them | The applier checks the position, which takes a comparison or two. It does the work itself if it gets there first, so an idle member pays nothing | Unmeasured |
| Nodes of 16 entries, and branches that share their first items between copies | Copying a node touches the reference count of every entry | Unmeasured |
| Checkpoints at least a 128th of the keys apart | Each kept about 2.5 KB of nodes for every write, by arithmetic | Unmeasured |
| Retention keeps a running size | The walk took 0.7 of a core on the leader | Unmeasured |
| No huge pages | Their first touch stalls the applier | The member with them had 50 to 130 applies of 8 to 18 ms in every 10 s, and those without had 0 to 5 |
| Freed memory is kept | Without huge pages, the applier took 85 to 90% of a core at 30,000 writes a second | It took 58 to 72% on the member that kept its memory |

Afterwards the applier took 63 to 84% of a core at 50,000, and the second thread 25 to 35%. On the slowest member, four writes in ten then took
over 16 ms although their entries were committed sooner, so it still queues there.

| Tried and dropped | Result |
|---|---|
| Dropping every replaced view on another thread | 87% of a core against 89. Checkpoints hold most old nodes anyway |
| Tuning the search alone, in a benchmark of the state machine | 10 to 15%. That benchmark ran at 8 µs a write, under half of the server's cost, so it was a poor guide |

## The rest of the tail

With no slow apply, sync or turn left, writes through a follower still took 100 to 250 ms about every ten seconds, and the leader's own
hardly ever did.

| Guess | Test | Result |
|---|---|---|
| BBR's probe on our connections | Cubic on the members | p99 of 90 and 36 ms: no |
| A receive window below the 60 KB segment size | Segments of 9 KB | 84 and 93 ms: no |
| The tunnel between the machines | `GET /livez` every 10 ms between all pairs, on connections of its own | **It stalled too**, for up to 249 ms, in both directions of a pair at once, and only between the leader and a follower once all had started |

So the path between two busy machines stalls, and no store can hide that from a write which must cross it. I did not look into the
tunnels themselves. Measuring the 15 and 25 ms goals needs another network, or writers that talk only to the leader.

## While caches refill

Twelve caches that started empty on 10 GB raised p99 to 81 and 69 ms, in the two phases that their fill overlapped. The figure was 230 to
284 ms for the released build, in another sitting and with agents. The tunnel's stalls are of the same size, so this cannot be told from
the 50 ms goal. The members had 14 to 35% of their cores idle. Two attempts to measure a lower priority for the bulk threads failed
through mistakes in my scripts, so that is not built. A refill's sockets share the three threads that serve writes, which is the next
thing to look at.

## The cost to the main job

The narrower nodes are the caches' too. `tidewater` at a scale of 0.15 ran eight times on 756ae45 and on its parent, alternately, on 8
cores of a machine at a load of 40 to 140. The agents' p99 was 0.43 to 0.65 s (median 0.51) with the change, and 0.36 to 0.93 s (median
0.47) without. That shows no large loss, and cannot rule out a small one. It should be repeated on an idle machine.
