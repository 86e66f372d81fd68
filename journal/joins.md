# Joining slices on all cores

**Result.** A join takes a member about three quarters of its earlier processor time, and no stream waits for another's. On eight busy cores, 280,000 joins went 1.3 to 1.4 times as fast.
What that gains a fleet between machines **was not measured**. The decision stands.

## The problem

In [the runs with 100,000 nodes](ultra.md), each member made about 150,000 joins a second on half of its cores. By reading, all streams joined under one lock.

`tidemark bench` shows little of this on one machine, where edges and clients take the cores. So `crates/store/examples/joins.rs` plays the edges, and decodes nothing.
A profile of a resume's joins showed that the lock was the smaller part:

| Of the member's threads for heavy work | Share |
| --- | --- |
| Searching the tree for each key, one wait for memory after another | About half |
| The tables of who follows what, which were under the lock | About a sixth, or 2 µs for each join |

So the lock alone would have allowed about 500,000 joins a second. A relist adds zstd, which took about an eighth at the new level.

## The changes

A member had 20,000 nodes' objects, with real pods, and took 900 writes a second. Eight streams made 280,000 joins. The builds ran side by side, with no link-time optimization, and were asked in turn.
They shared eight cores with compilers, at a load of 55 to 80. So the rates are noisy, and cannot show how joins scale over idle cores. Each figure is the median of three, with the range.

| Each row adds to the one above | Resume: thousands a second | Core-seconds | Relist: thousands a second | Core-seconds | MB |
| --- | --- | --- | --- | --- | --- |
| b8c69d65 | 192 (131 to 293) | 2.8 (2.6 to 3.6) | 122 (104 to 159) | 5.5 (4.7 to 5.6) | 399 |
| Streams share the source while they cut. The tables are in 256 parts, each with a lock. Frames have zstd's level -3 | 165 (159 to 227) | 3.2 (2.8 to 3.3) | 157 (124 to 170) | 4.8 (4.3 to 4.8) | 406 |
| A turn's single keys are searched together | 250 (197 to 297) | 2.2 (2.2 to 2.3) | 171 (131 to 267) | 3.8 (3.5 to 4.1) | 406 |

**Sharing the source showed no gain here.** In three earlier pairs, at 3,000 writes a second, it made a resume's joins 1.2 to 1.4 times as fast. We keep it because it removes a ceiling for members with more cores.
The source's position cannot move while any stream cuts, so a join is still exact at one revision. Only advancing, and adding a stream or an index, exclude the others.

## The level of zstd

Blocks of 200 KB as a member sends them, with packed values. Each cell has the compressed share, and MB a second on one core.

| | Level 1 | -1 | **-3** | -7 | -15 |
| --- | --- | --- | --- | --- | --- |
| Real pods in key order, as in a copy | 0.15; 575 | 0.16; 714 | 0.17; 866 | 0.21; 1,069 | 0.28; 1,272 |
| Shuffled, as in nodes' slices | 0.35; 325 | 0.39; 386 | 0.42; 467 | 0.49; 585 | 0.57; 767 |
| The simulator's secrets | 0.90; 595 | 0.90; 914 | 0.90; 1,096 | 0.92; 1,317 | 0.93; 1,630 |
| Its config maps | 0.46; 286 | 0.58; 377 | 0.61; 403 | 0.67; 500 | 0.74; 655 |

Packed pods still shrink almost seven times in a copy, so leaving zstd out would be a loss on any real link. The test machines' tunnels take about 3 core-seconds for a GB. Even with that counted, level -3 is cheaper than 1 in every row.
**Where a link is the limit, a copy of pods now takes a seventh longer.** Snapshots and feeds keep level 1.

## What is left

- An edge has at most 2,048 asks unanswered. With 62,000 of them and round trips of 0.1 s, that alone is 3 s, which may be why the members' cores were idle. We left it, since an edge of four cores opens only about 10,000 watches a second.
- One stream's joins use one core.
