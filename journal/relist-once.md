# Doing a relist's work once

**Result.** Together with packing each value once, a relist takes 0.57 to 0.71 of its earlier time, and costs the members 0.53 to 0.66 as much.
A whole node's pods come no sooner. **No goal is shown to be met.** These are single runs at a third to half of full size.
This replaces "Keeping conversions" in [protobuf](protobuf.md), and the remarks on drifting readers in [bulk-transfer](bulk-transfer.md).

The caches had 6 cores, the members 3 and the simulator 7. The other 16 cores of that virtual machine had a load of 40 to 300, and the
simulator's own processor time for equal work varied by half. So a gain under a quarter is within the noise, and a share of a profile says more.

## Where the time went

At f05b326f, until the fleet was fresh. `restarts` ran in protobuf at a scale of 0.5, and the others at 0.35.

| | Core-seconds | Where |
| --- | --- | --- |
| Members, `restarts` | 9.8 | They took about 1.8 cores once the copy was made, so **live writes are some three quarters of a relist's cost.** The threads that make slices and the copy took 4.3, the slices' index included. zstd took 2.3 |
| Caches, `restarts` | 15.7 | Sending and waking 4.5. Unpacking 2.4, as controllers drifted apart and rendered blocks again |
| Caches, `nodes` | 32 | Deflate 4.2, the kernel 8.8, and a flat rest. Each node walked each shared collection twice |
| Caches, `resume-beside-add-ons` | 29 | Converting to JSON about 17, of which packing the results was 6.5 |

So the members' 196 core-seconds at 10 GB are probably mostly 20 s of writes. They fall when writes get cheaper or the relist gets shorter.

A quarter of the values in a sample of blocks were not packed yet, a few seconds after the load. That flatters the last column below, where all are.

## The changes

The first four ran in one build. Each has the figure that the others should hardly affect.

| Change | What it gains by itself |
| --- | --- |
| **One copy for all** (1f323e18). All caches ask one member for their cuts, and it remembers them. A copy pins no revision, so a scan is sent any block that was made since its cache began, and reads no record. Before, a write between two caches' reads spoiled the block | Twelve caches with no controllers, at a scale of 0.25: the members' core-seconds from 3.2 to 2.7, and the agents' p99 from 1.26 to 0.97 s |
| **Plans** (be31e7a7). Equal reads of the same records share a list of blocks, and their preparation | `nodes`: at the peak, 6,600 copies a second were finished, against 3,900. The p99 hardly moved, because the nodes' own objects were slower in that run |
| **A convoy** (be31e7a7). The first reader of a large plain answer pauses for those who are about to fall out of the kept blocks | Unpacking from 15% of the caches' time to 8%. We could show no gain in seconds: see below |
| **Passing twins** (6914f4ff). A converted object stays unpacked among the latest 128 MiB, and is packed and kept only for its third answer. A reader by pages has its next page converted ahead | The last reader by pages from 5.8 to 4.7 s, and the converting threads from 17.2 to 10.8 core-seconds |
| Conversion to JSON visits only the fields that are present, and tests strings a word at a time (ceda2b57) | From 10.8 to 7.9 core-seconds, in a run that was quicker all round |

| | f05b326f | The first four changes | All, on fe94f653, which packs each value once |
| --- | --- | --- | --- |
| `restarts`: agents' p99; the last controller, s | 1.10; 4.13 | 1.05; 3.38 | 0.73; 2.70 |
| Its caches; its members, core-seconds | 17.5; 9.9 | 14.3; 8.1 | 12.8; 6.2 |
| `nodes`: a node's pods; whole nodes, s | 1.82; 4.72 | 2.33; 4.61 | 1.96; 3.33 |
| Its caches; its members | 33.3; 12.6 | 31.1; 12.3 | 23.6; 8.3 |
| Add-ons: agents; by label; the last by pages, s | 0.48; 2.30; 5.82 | 0.68; 2.24; 4.71 | 0.46; 1.62; 3.31 |
| Its caches; its members | 30.5; 11.7 | 24.7; 10.3 | 18.4; 6.2 |

Other values gain less. This is `restarts` at a scale of 0.25, from 3f3ded34 to the last column's build, which had no link-time optimization:

| | Agents' p99, s | The last controller, s | The members' core-seconds |
| --- | --- | --- | --- |
| Pods that compress poorly | 1.04 to 0.77 | 2.12 to 1.79 | 4.9 to 4.0 |
| Pods of 50 KB | 0.55 to 0.53 | 1.24 to 1.03 | 2.1 to 1.7 |

Not measured: full size, 10 GB, small values, and twelve caches beside three.

## Choices

**How a plan knows that nothing changed.** A prototype searched the window for events between two revisions, which an edge or a gateway cannot do.
A plan is now named by the addresses of the tree's nodes that cover its range. It holds them weakly, which keeps them from being edited in place or
reused. It holds its blocks weakly too, or each stalled reader could keep a whole collection. A reader that finds one gone walks only that block.

**How long a reader pauses.** Waiting for the slowest would let one client stall the rest. Pausing only while the cache's turns are short of cores was not built,
since a cache cannot see other processes on them. So a reader earns pauses with its bytes. With none, 1 s and 4 s for each GB, the caches took 2.23, 2.18 and
2.16 times the simulator's processor time, and the last controller 2.8, 3.1 and 3.4 s. But the agents, whom it cannot affect, slowed by more in those runs. We chose 2 s.
This needs a quiet machine, and the convoy should go if it gains nothing there.

**What passing twins cost.** A whole list of over 128 MiB is converted once to be checked and again to be sent, for each of its first two readers. We did not time that.
We had expected less memory too, but a cache peaked at 1.1 to 1.2 GB against 1.1.

## What gained nothing

| Idea | Result |
| --- | --- |
| A quicker zstd for slices | Level 1 shrinks a sample 2.2 times, level -4 1.8 times and level -30 1.3 times. The speeds were too noisy to compare, and between machines the members' links are as full as their cores. Not built |
| No huge pages. Clearing them was 1 to 25% of a cache's time, from run to run | The last controller 2.59 s against 2.70, and whole nodes 3.62 against 3.33. [They stay](packed-values.md#huge-pages) |

## What is left

- A node's pods wait while both the caches and the members are out of cores. The caches spend a quarter of that time on fresh pages. The rest is handshakes,
  taking in slices and compressing answers, with no other function above 7%.
- Controllers wait for the agents (0.8 s), then for the copy (0.9 s), and then for their bytes (1 s). The members or the caches are out of cores in each.
- zstd is half of what the members' threads for slices and the copy do. Only sending more bytes avoids it.
- A converted object is scanned once more to find its layout, which we estimate at a fifth of a conversion.

## At full size

`restarts` in protobuf, three alternating runs on 32 quiet cores, with the caches on 12, the stores on 8 and the clients on 12. d6d0e77c also has packed records and the fair queue.

| Median (range) | 3f3ded34 | d6d0e77c | Ratio |
| --- | --- | --- | --- |
| Relist: the last controller, s | 4.18 (3.81 to 4.55) | 3.29 (3.26 to 3.78) | 0.79 |
| Agents' p99, s | 0.89 (0.83 to 0.99) | 0.80 (0.73 to 0.88) | 0.90 |
| Core-seconds: caches | 38.8 (35.2 to 39.5) | 32.0 (31.5 to 34.6) | 0.82 |
| Core-seconds: members | 20.2 (18.9 to 20.6) | 18.0 (18.0 to 20.5) | 0.89 |
| No fault: the members' cores | 3.40 (3.12 to 3.98) | 2.89 (2.84 to 2.99) | 0.85 |
| No fault: the caches' cores | 2.30 (2.15 to 2.40) | 2.61 (2.51 to 2.64) | **1.13** |

## The other rows

One run of each build on the same kind of machine, pinned in the same way. 3df4bc53 ran under `scripts/profile`.

| | 3f3ded34 | 3df4bc53 | Ratio | Goal |
| --- | --- | --- | --- | --- |
| `restarts-10gb`: the members' core-seconds | 216 | 134 | 0.62 | 0.3 |
| Its agents' p99; its last controller, s | 9.6; 27.9 | 5.6; 19.7 | 0.58; 0.71 | 0.4; 0.5 |
| `nodes`: a node's pods; whole nodes, s | 2.50; 7.77 | 2.43; 7.04 | 0.97; 0.91 | 0.5; 0.65 |
| `resume-beside-add-ons`: the last reader by pages, s | 10.4 | 7.1 | 0.68 | 0.5 |
| The members' core-seconds when 3 caches start, and 12, with no controllers | | 5.0; 5.3 | 1.05 times | 1.5 times |

- **At 10 GB the members' cores are full for the first 10 s.** The writes take 6.2 of the 8, so slices and the copy get the rest. Then the caches' 12 cores are full for 9 s, sending 200 GB.
- In `nodes`, the caches' and the simulator's cores are both full. The caches' largest parts are the kernel's network (14%), deflate (12%) and TLS (9%).
- Beside add-ons, converting to JSON takes 27% of the caches' time, and scanning that JSON again 18%.
- The last row ends when the agents are fresh, after 0.7 s. Half of it is zstd.

`long-outage` was valid on a machine with a load of about 100: after 300 s no agent had to relist, and every controller did.

With [cheaper rounds](rounds.md), again one run each, on a busier host. All these goals are still missed.

| | 3f3ded34 | cd3be8aa | Ratio |
| --- | --- | --- | --- |
| `restarts-10gb`: the members' core-seconds | 274 | 147 | 0.54 |
| Its last controller, s | 35.5 | 23.3 | 0.66 |
| `restarts`: the members' core-seconds | 17.5 | 13.5 | 0.77 |
| Its last controller, s | 3.42 | 3.09 | 0.90 |

At 10 GB the agents' p99 was 5.8 s against 16.5. That is 0.35, but the older build's own runs range from 4.3 to 16.5 s, so it does not show the goal to be met.

### Slices without zstd

zstd shrinks a log of packed pods 1.69 times at about 330 MB/s. Level -4 gave 1.43 times at 560, and no other setting was clearly quicker. So we sent an unshared slice as it is whenever the
kernel's window and round trip showed more than 500 MB/s, and nothing was waiting (be2acda4, removed in 99b92f6a).
These are two pairs of runs at a scale of 0.4, on 16 cores of a busy machine.

| | Compressed | As they are |
| --- | --- | --- |
| `restarts` with no controllers: agents' p99, s | 0.79, 0.92 | 0.73, 0.49 |
| Its members' core-seconds | 2.3, 2.7 | 2.1, 1.4 |
| `nodes`, with TLS: a node's pods, s | 1.80, 2.15 | 2.08, 2.18 |
| Its members' core-seconds | 7.3, 8.5 | 9.2, 9.0 |

It gained only on loopback without TLS, which no fleet has. Between the test machines, a byte on the link costs more processor time than compressing it does.
