# Members that write and feed at once

**Problem.** On 8-core machines the store held 50,000 writes a second with a p99 of 341 ms and [no cache](large-store.md), and with
[64 feeds](many-machines.md#million-rehearsed) the writes gave way. The goal is 50 ms with all caches and edges. Earlier runs named three
suspects: the one thread that applies writes, the three that serve both feeds and writes, and the packets that a tunnel has to carry.

**Method.** Profiles by thread on a shared machine, whose load of 40 to 230 made its latencies useless. Then alternating runs against
`3a519f1` on a quiet 32-core virtual machine, over loopback and with one disk for all three members. **Nothing here ran between machines,**
so the goal itself is neither met nor missed by these figures.

## Result

`writes-million` with 3 million pods and a million leases, no cache, and each member confined to 8 cores. The new build gathered behind two
entries where the final one waits for four, and did not yet send answers together. Its third run had gathering off, and its host held it back
for 73 core-seconds, against 2 to 17 in the other five.

| | `3a519f1` | New | New, no gathering |
|---|---|---|---|
| 50,000 a second: p99, ms | 33.9, 12.9, 12.0 | 13.2, 10.3 | 31.9 |
| The same: p50, ms | 6.4, 4.0, 4.3 | 4.9, 4.4 | 8.7 |
| 1,024 writers flat out, thousands a second | 64.6, 67.4, 65.8 | 84.8, 85.3 | 65.3 |
| Their p99, ms | 42, 36, 33 | 21, 22 | 27 |
| TCP segments a second at 50,000, thousands, clients' included | 243, 262, 250 | 193, 207 | 181 |
| A member's serving threads, cores | 2.2 | 1.8, 1.9 | 1.9 |
| Its threads for heavy work, cores | 0.3 | 1.1, 0.9 | 1.2 |
| 15,000 a second: p50, ms | 2.3, 2.1, 2.3 | 3.4, 2.8 | 3.1 |

So the room above 50,000 doubled, from 16,000 to 35,000. At 50,000 the difference is within the old build's range: on loopback it
already met the goal. The extra heavy work is the [index for slices](slice-source.md), which is one task and the next thing to fill a core.

The final build (`dd72497`) then ran three times against `3a519f1`. In the third pair the host held the machine back for 55 and 87 core-seconds,
against 1 to 8 in the others. The restart had six caches of 2 GB, 8,000 agents that resumed and 15,000 writes a second, with each member on 4 cores.
The new caches differ too, so those rows do not show the store's changes alone.

| | `3a519f1` | `dd72497` |
|---|---|---|
| Before the restart: write p99, ms | 19, 24, 37 | 16, 16, 57 |
| During it: write p50, ms | 10.5, 17.3, 29.0 | 6.7, 7.0, 32.4 |
| **During it: write p99, ms** | 94, 91, 124 | **111, 146, 116** |
| During it: the simulator's own lateness, p99, ms | 8, 6, 11 | 20, 37, 14 |
| No cache, 16 writers of 5 KB flat out, thousands a second | 8.1, 8.1, 6.5 | **7.3, 7.2, 7.3** |
| 64 writers | 18.8, 19.1, 16.1 | 18.5, 18.4, 16.6 |
| 256 writers | 32.4, 41.5, 21.6 | 35.6, 35.7, 34.8 |

**The 50 ms during a restart is missed here, and the p99 is worse than before.** The simulator shared its cores with the six starting caches and
ran later itself, which counts as latency, but that covers only a part of the difference. We have no profile of those seconds.

**A few writers are a tenth slower,** by 0.2 ms a write. They were in the first sitting too, with gathering and without, so neither that nor
sending answers together can be the whole cause. Runs that switched each off on the shared machine varied more than the difference.

## What changed

The result above is the sum of these changes. Two were counted one by one, and none was timed by itself on a quiet machine.

| Change | Why | By itself |
|---|---|---|
| Commands wait up to 2 ms while four of a member's entries are under way | An entry held two or three writes. There is no timer until the limit is reached, so an idle member waits for nothing | With a limit of two, a member made 38,000 to 51,000 entries where it had made 164,000 to 185,000, and the log shrank from 660 MB to 440 (one run each, shared). The limit of four is unmeasured |
| Other threads copy the lowest nodes of a write's path, in the state before it | Copying was about a third of the applier's time. The copy replaces the subtree only if that is still the very same node, so a stale one changes nothing | Unmeasured |
| Positions are corrected for the keys that came and went in between | Each step away from a stale position reads a cold record and its key | Unmeasured |
| The replaced state is freed on another thread | Its nodes are no longer in the applier's cache | Unmeasured |
| A cache's connection moves to other threads after its first call | The work was on other threads already, but its framing, encryption and system calls were not. The socket stays with the first runtime's poller | Unmeasured |
| The threads for heavy work run at a niceness of 5 | A refill can occupy all 8 cores, and an applier that needs 60% of one would get an equal share. Raising the others would need a privilege | Unmeasured |
| A member's connection lets ready tasks run before it writes | A follower made 1.4 writes to sockets for each request | At 20,000 a second on the shared machine they fell from 8,400 a second to 6,700 (one run each) |

## Tried and dropped

**Preparing a group on four threads while the applier waits** (`e720f3d`, removed in `dd72497`). It is shorter, and left the applier the least
to do. But each group waits twice for threads to wake. On the shared machine it committed 40,000 writes a second, with the applier always
busy and using only 42% of a core. I took that for proof against it, and was wrong to: its successor did no better there, at 45,000, because
the machine gave any one thread a third of a core. It never ran on the quiet machine. We kept the version that cannot be held up by a thread that has not started.

| Considered | Why not |
|---|---|
| Two trees that take turns, each changed in place | Checkpoints and readers hold old nodes, so most leaves would still be copied, and twice |
| Huge pages for the tree | Their first touch [stalls all writes](large-store.md) in a virtual machine |
| More serving threads | They [wake each other](write-path.md), and a write would still queue behind feeds |

## What is left

- A member still decompresses on the applier, its own entries included: about 5% of that thread.
- A transaction of several keys is searched from the root, with no help.
- At this rate a member is writing a snapshot most of the time, which takes a whole core.
