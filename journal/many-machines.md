# From 47 machines to 1,000

The figures are in [performance](../docs/performance.md#many-machines). This is what the runs changed,
and what they say about going further.

## What the rehearsals on 47 machines showed

| Seen | Cause | Change |
| --- | --- | --- |
| One member sent all three caches their feed: 227 MB against 0.2 | At first boot every cache settled on whichever member answered first, and nothing moved it back | Each cache has a random home member and returns to it (`74ecbc0`) |
| Reads on a cut-off cache took 16 s, the whole partition | A 429 left the connection open, so the client retried in the same place | A refusal for staleness closes the connection (`0825c27`). On 1,000 machines the slowest such read took 3.3 s |
| By arithmetic, a 10 GB list (26 s) outlasts a 1 GiB window (14 s at 15,000 writes a second) | A fixed default | The window may take half the live data (`a8a80f3`). No controller then relisted |
| A cache that follows a 10 GB bulk load ends over half a minute behind | The feed is one uncompressed connection; the load comes over many | None. Start caches after a bulk load: a refill takes 3 s |

Homes are random, so the spread is uneven: of twelve caches' feeds the members carried three, two and seven.

## What 1,000 machines showed

**The network, not the cache.** In the first storm the agents' p99 was 4.9 s against 2.2 s on 47
machines, with the caches at about one core. One cache's link had dropped 29,000 packets. Agents'
answers were 2 GB uncompressed against the controllers' 6 GB compressed, but they all leave in the same
second. We now compress them too (`e98f0f1`). A second storm on the same machines gave 3.1 s. That is
one run against one, and other things differed: newer servers, a more even spread of clients, and
tunnels that were already warm.

**The refill took 2 s, not 0.7 s,** also in a rolling restart with no storm. We did not find out why.
The code was nearly the same, so we suspect the machines or their tunnels.

**Clients spread very unevenly.** Of 100,000 agents, one of twelve caches was offered 20,900 and another
2,500, although all began to listen within 30 ms. The first ran out of descriptors and refused 1,296. The
simulator's clients took any cache that accepted them; they now [go by connection count](simulator-cost.md#spreading-clients).
We think that this is why the p99 was 7.4 s when the median was 3.9 s, but did not test it.

**Faults compound.** The rolling restart and the partition left nearly every agent on one cache, since
watchers move only every 5 to 10 minutes. That cache was then given a 2 s round trip, which ended 1 s before
the store began to keep only 5 s of history. Its feed had not caught up, so it had to fill again, and 99.7%
of the agents were told "too old". No promise broke and all were fresh again, with a p99 of 8.9 s, but the two
other caches could have resumed them. Both causes are [fixed since](moving-watchers.md).

One machine could not reach the caches for three minutes. Its nine agents are the 129 s maximum.

## Back on 47 machines, after the fixes

**The relist is gone.** We killed two caches briefly to crowd the third, and froze that one until compaction overtook it.
It held 7,276 of 8,020 clients and none relisted; a rehearsal on `7d68a1e` gave the same with 7,185. A freeze is not the 2 s round trip
of the first sitting, but it is sure to end in the same refill.

**A storm gained little over the baseline.** Agents' p99 fell from 1.8–2.1 s to 1.7 s, and controllers did not change. The
refill became slower, 1.1–1.2 s against 0.9–1.0, so the gain is in the tail after it, where agents' answers are now a quarter of the bytes.
The baseline already compressed its refill between machines. Its stores sent 1.05 GB in that phase and today's 1.35 GB, which
may be the cause. `7d68a1e` filled in 0.9 to 1.15 s [earlier in the sitting](refill.md). Loading the 2 GB took the baseline 29 to 31 s, and today's servers 7 to 10.

**A rolling restart's p99 was 7.9 ms in one run and 483 ms in another.** In both the slowest took about 0.6 s, which is one refill.
A starting cache held some resumes, fewer than 1% once and more the other time. It now [passes them on](moving-watchers.md#routine-reconnects-that-meet-a-starting-cache).

**100,000 agents spread better, but not well enough for so little room.** The fullest cache had at most 1.16 times its share in five restarts
of six, where it had been 2.5 times. In the sixth, caches reached their 19,616 connections while two held 10,000, and 1,354
agents were still without a place after 13 s. Each worker balances only its own clients, so we think that they went back and forth
between the two full caches on which that worker had the fewest. Our first script did not kill the caches together, and hit the same wall.
Give caches far more descriptors than their share.

With no cache full, the p99 was still 4.8 to 5.0 s against a median of 2.2, and the slowest took 13.7 s. Over the sitting each agents' machine resent
about 60,000 SYNs while no listen queue overflowed, so we suspect loss in the tunnels.

The last of those runs has no verdict. The checker was waiting for the 1,354, and our script stopped the servers on schedule.

**A cache with no etcd port did not pack its values.** The second process on each machine had none, and took 3.9 GB beside its
neighbour's 2.05. The packer lived in the etcd routes, which were dropped. `tidemark up` always opens that port, so no other benchmark
had seen it. Fixed in `d080c6d`.

**With room, 100,000 agents are well inside the goal.** Twelve caches on six machines, at 42% of their descriptors, gave a p99
of 2.5 to 3.0 s in six restarts, and no agent took over 4.7 s. That sitting also had newer processors, on which the storm
of 8,000 agents was a fifth quicker for the baseline too, so not all of the gain is the room.

## A million agents and 100 GB

From the costs measured at 2 GB and 10 GB, with writes growing in step to 150,000 a second. They are from before
[values were packed](packed-values.md), which about halves the memory.

| Cost | Measured | At that size | Verdict |
| --- | --- | --- | --- |
| Memory of a cache or a member | 19 to 20 GB for 10 GB | About 200 GB each | Possible, and wasteful fifty times over |
| Refill on 8 cores | 2.9 s for 10 GB | 29 s | Time to fresh is lost |
| Connections | 19,600 a process here | 51 caches or more | Fine with more descriptors |
| Feed | 75 MB/s already lagged by 0.6 s at p99 | 750 MB/s to each cache, 38 GB/s in all | **Breaks first** |
| Writes | 37,000 a second, applied by one thread | Four times too many | **Breaks** |
| One controller's list | 26 s for 10 GB | Over four minutes, then 750 MB/s for ever | **Breaks** |

Agents are not the limit: twelve caches held 100,000 of them on 0.4 cores each. The limit is that every
cache holds and receives everything. What would have to change, in order:

1. Compress the feed. That is [done since](feed.md), and buys over four times under heavy writing.
2. Partition the caches by owner, so that each holds only its own agents' objects, behind a tier that decodes
   once and filters. Progress notifications already make the barrier work on a filtered feed.
3. Shard the controllers by namespace or hash.
4. Split the store by collection. Revisions are then per collection, which is all that Kubernetes promises.
