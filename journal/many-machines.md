# From 47 machines to 1,000

The figures are in those [of 0.2.0](figures-of-0.2.0.md#many-machines) and [of 0.1.0](figures-of-0.1.0.md#many-machines). This is what the runs changed,
and what they say about going further. [ultra](ultra.md) has the later runs with whole nodes.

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

## Large: resume and relist on 50 machines

The workload is `large`, started with `scripts/fleet-node`: three stores, a coordinator and six hosts of two caches (8 cores each),
twenty two-core hosts of agents and twenty one-core controllers. Three such sets of machines, A to C, ran side by side, and the first row
and the last two are from other sets of the same shape. Sets differ in speed, so a difference below about a third between two rows means nothing.
Every row is one run on a new seed. All were valid, and no promise was broken. `c5c512f` is the released build, and
`d40538e` stands for a build from a few minutes after it.

| Servers | Encoding | Set | Resume: agents' p99, s | Agents that relisted | Last controller, s | Relist: agents' p99, s | Last controller, s | Write p99 in the two, ms | Steady delivery p99, ms |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Goal | | | 2 | 0.1% | 5 | 3 | 20 | 50 | 15 |
| `c5c512f` | JSON | earlier | 34.5 | 97% | all relisted | 16.3 | 52 | 417, 416 | 82 |
| `c5c512f` | JSON | B | 33.8 | 80% | 70; most relisted | 33.5 | 71 | 380, 217 | 53 |
| `c5c512f` | JSON | C | 36.9 | 100% | all relisted | 25.6 | 54 | 729, 477 | 80 |
| `d40538e`, with its pacing reverted | protobuf | C | 5.5 | 0 | one relisted | 7.6 | 59 | 313, 225 | 82 |
| `d40538e` | protobuf | A | 4.9 | 0 | 4.2 | 5.6 | 63 | 65, 77 | 151 |
| `45f99af` | JSON | C | 3.8 | 0 | nine relisted | 6.6 | 58 | 117, 124 | 126 |
| `45f99af` | protobuf | B | 3.5 | 0 | two relisted | 6.3 | 48 | 68, 73 | 61 |
| `300d51a` | JSON | B | 3.3 | 0 | three relisted | 7.2 | 69 | 82, 70 | 49 |
| `233da60` | JSON | B | **1.6** | 0.27% | 25 | 5.9 | 63 | 76, 91 | 112 |
| `233da60` | protobuf | C | **1.4** | 0 | **3.7** | 6.3 | 59 | 82, 143 | 58 |
| `99c2602` | JSON | later | **1.6** | **0** | **3.2** | 5.0 | 64 | 76, 111 | 72 |
| `99c2602` | protobuf | later | **1.5** | **0** | **2.7** | 5.7 | 53 | 66, 56 | 71 |

A controller that relisted after a resume was usually still reading when the second kill came, so it has no time of its own. Two more runs
have no verdict, because our script stopped the servers while the checker was still reading the store. By their progress lines, the released
build took about 31 s and 15 s, and `e179db4` about 5 s and 7 s.

**The released build waits for its copy.** The three stores sent 650 to 800 MB/s each, at 75 to 85% of their cores, for 11 to 18 s. By then
most resumes were too old.

**A resume was as slow as the oldest bookmark.** Once a starting cache served resumes before its copy, their p99 was still 3 to 5 s. Agents'
last revisions reached 170,000 events back, and the cache walked there at 30,000 a second with a quarter of its host idle. Fetching each agent's
own past (`d001682`) brought it under the goal. Controllers were told "too old" while the window was sized for an empty cache (`a6fe688`).

**Pacing the copy is what protects writes:** 65 to 77 ms with it, 225 to 313 without. It makes the copy take 19 to 28 s instead of 17 to 22, and a relisting
controller waits for that.

**The relist goals are out of reach on these machines as they are used.** On caches that were already running and full, the agents' p99 was
2.4 to 6.9 s and the last controller 29 to 48 s, with either build (85 s once with the released one). The caches' hosts were at 80 to 90% then, and a controller got
40 MB/s of gzip while its own core was half idle. In most runs those controllers were also still catching up in the steady phase, so its delivery figure is not that of a calm cluster.

**The test network drops bursts.** A machine's tunnel queues 2,000 packets. When a host's caches die, it drops 10,000 to 28,000 packets in a second.
Two things in the simulator made that worse, and were changed after the first row:

- Every agent tried four caches every 150 ms throughout the outage. A worker now lets 400 tries a second out while all refuse.
- An agent that had reached a dying cache's accept queue got one reset, and if that was lost it waited 15 s for its keepalive: 696 agents
  in one run. A connection is now probed each second until the server has sent something.

## Million, rehearsed

| Run | Servers | Resume: agents' p99, s | Relisted | Relist, s | Write p99, ms | Steady delivery p99, ms |
| --- | --- | --- | --- | --- | --- | --- |
| A tenth, on 50 machines; whole controllers | `c5c512f` | 5.3 | 0 | 6.4 | 25 to 29 | 19 |
| A tenth | `d40538e` | 1.3 | 0 | 2.9 | 15 to 17 | 11 |
| All the data and writes; 100,000 agents on 12 caches | `300d51a` | 6.8 | 4% | 3.8 | 520 to 540 | 7,100 |
| The same | `233da60` | 1.7 | 0.85% | 7.2 | 540 to 740 | 7,800 |
| All the writes, 2 million pods; 500,000 agents on 52 caches | `300d51a` | collapsed | | | | |
| The same on 64 caches | `72c0d80` | about 5, with no verdict | | | writes collapsed | |
| The same on 32 caches | `72c0d80` | 3.1 | 0.008% | 1.4% never fresh | 570 to 730 | 5,800 |
| **All the data, a million agents on 64 caches; 20,000 writes a second** | `72c0d80` | 6.7 | 0.001% | 10.8 | 190 and 1,100 | 310 |

No promise was broken in any run that was checked. We stopped the one with collapsed writes before its check ended. Of the others, the 52 caches were not
valid, nor by its write p99 of 1.1 s was the relist of a million agents. At a tenth, the last shard controller took 0.5 s to resume and 5.6 s to relist.

**With all the data,** loading takes 70 s, a store 14 to 18 GB and a cache 16 GB. A copy takes about 100 s with twelve caches, and a shard needs the
whole copy, so most controllers were never fresh within the timeline. Caches fell seconds behind once they were full. Two of them left their host 1.5 GB free,
which may be why.

**Four two-core writers were too few.** Their own timers ran up to 2 s late and only 73% of the writes were committed, which I first blamed on the stores.
Ten kept 50,000 a second, at 60% of their cores. That run's read-back of 27 GB also took one machine 160 s, so the writers now share it, and checking takes 42 s.

**52 feeds were too many.** All 500,000 agents were fresh after 10 s. But each member encoded every feed separately on its three serving threads, and a feed carried
33,000 of the 50,000 revisions a second. After 17 s every cache sent its watchers away. After the first kill the feeds crowded out the writes too, and only 21 to 37% were
committed from then on. The run went on through a rolling restart, a partition and the leader's power loss, and the checker accounted for 26 million unanswered attempts.

**With feeds encoded once (`955181f`), the writes give way instead.** On 64 caches the agents stayed fresh, but only 10,000 to 45,000 writes a second were committed, even with no fault.
Each member's three serving threads were at 90%, its tunnel took 70 to 99% of a core, and retries of timed-out writes tripled what it received. On 32 caches the writes held.
We did not try more serving threads.

**A million agents ran on 116 machines,** with 5,000 lease writes a second in place of 35,000, and 20,000 agents on each two-core host. Those hosts were at 70% during the resume, so part of its
time may be the simulator's. The checker took 47 s over 2 million answers and 29 million bookmarks. In steady state the stores used 4.3 cores each, and 79 to 83% of their machines as measured from outside,
mostly to send the caches' copies at 1.2 GB/s in all. No copy ended within the 50 s between restarts, so every agent was served by a cache that was still starting, and no controller was ever fresh.

**So we did not run 1,000 machines.** More hosts for agents would have changed nothing at the three stores. What breaks next, in order: the members' serving threads, which feeds and writes share;
the full copy that every cache takes although its agents need a sixty-fourth of it; and a shard's wait for that whole copy.

## 1,000 machines, with edges

One sitting, on the servers of `17dca4b`, without TLS. Three stores, three full caches and the coordinator had 8 cores each. Forty hosts of two
edges had 4, ten writers 2, and twenty controllers and 923 hosts of agents one each. Every row is one run, with shortened phases.

| Run | Machines | Resume, s: agents' p99; last controller | Relist, s: the same | Steady write to event p99, ms | Verdict |
| --- | --- | --- | --- | --- | --- |
| Tidewater | 1,000 | 1.06; 1.3 | 2.0; 15.2 | 14 | No promise broken |
| Nodes | 77 | 2.5; 2.5. Whole nodes 3.4 | 3.0; 13.8. Whole nodes 23.4 | 50. Endpoint slices 297 | No promise broken |
| Nodes | 1,000 | | 7% of the watches not fresh after 31 s | | None |
| Large, on 12 edges | 77 | All agents within about 3 | Agents about 7; two controllers not fresh after 65 | | None |
| A million agents on 80 edges, 2.8 GB, 20,000 writes a second | 1,000 | 30.9; 10.3. Agents' median 6.1 | 12% of the agents and two controllers not fresh after 29. Agents' median 13.9 | 79 | No promise broken |

**Every goal for a restart's agents was missed,** and the whole of Million did not run. The rows with no verdict are read from the progress lines.

**A machine sends 12,000 to 30,000 packets a second, and fewer the more peers it has.** That, and not Tidemark's own cores, seems to have set these times.
In the storms of a million agents, the one edge host that we looked at sent 11,000 to 15,000 packets a second, which was under 10 MB/s, and dropped up to 30,000 more.
The busiest edge used 0.6 of a core, and the stores' hosts dropped nothing. Such a host has 25,000 agents, and a connection takes several packets. An edge's own link to the store
shares that queue: its probes and joins timed out, it moved from member to member, and the edges refused 1.9 million requests in all. The pacer holds back large and shared answers,
and nothing holds back a flood of small ones.

The second kill came while the resume was still going on, so its p99 includes agents that were hit twice, and so does the 3.8% that relisted. 0.2.0 brought a million agents back
sooner (6.7 and 10.8 s), from fifty hosts of agents in place of 923. The two runs do not say which build is quicker.

**Nodes is bound by the caches' links.** On 77 machines a cache sent 260 to 480 MB/s in the relist, on 2 of its 8 cores. On 1,000, two caches sent 180 to 290 MB/s.
The third lost three cores to its host's other guests, and fell to 15 MB/s while the others could not take over its readers. A few watchers on 77 machines
got changes 13 to 15 s late after the resume, and we did not find out why.

**What held.** With a million agents connected, the stores committed 20,000 writes a second through both kills, at a p99 of 38 to 49 ms, on at most 4 cores each. 0.2.0 had
190 and 1,100 ms, with ten times the data. No edge took over 740 MB for its 12,500 agents, which had one pod each. The leader lost power in the last seconds of the load:
writes paused for 0.9 s, and no acknowledged write was lost. The checker went through 2 million answers, 1.2 million events and 17 million bookmarks in 35 s.
Measured from outside, the busiest edge hosts were at 70% of their cores and 12% of their memory, and the stores at 17 to 19% of theirs. In Nodes' relist the caches were at 61 to 65% of their cores.
The round trip was about 2 ms.

**What we got wrong.** Machines could not be had until the last half hour, so the script met the real network unrehearsed, and gave each run a fixed time.

- It stopped Large and the large Nodes while they were being checked, a mistake that this page already records twice. A run should end when its coordinator does.
- Million's 25 GB took 108 s to load, not the 80 allowed, and the run missed its start. So there is no run at 50,000 writes a second, and no rolling restart or partition between machines.
- 943 workers, each reporting ten times a second, nearly fill the coordinator's link. Its own load of 2 GB then took 35 s, which cost the first try of Tidewater; writers on other machines took 5.
  Readers waited for the coordinator for up to 22 ms at p99 in Tidewater's restarts, and 0.6 s with a million agents, which is part of their times.

**What breaks next,** in order:

1. An edge whose link is full of small packets starves its own joins. It should admit new connections no faster than its link carries them. More hosts would also do.
2. A cache on a slow host keeps the readers that it has begun to serve.
3. Whole controllers share the full caches' links: at Large, six of twenty still had no first copy after 85 s.
4. The simulator's reports, which should grow rarer as workers are added.

### Edges on one machine

These ran on a busy machine, so only their bytes and memory count. No promise was broken. With 36,000 of Million's agents (`dd72497`), doubling the edges left what the store sends as it was:

| Edges | An edge's peak memory, MB | Sent by the store, MB: steady; resume; relist |
| --- | --- | --- |
| 2 | 1,060 | 23; 91; 193 |
| 4 | 590 | 19; 90; 192 |
| 8 | 340 | 24; 91; 191 |

A tenth of `million-faults` ran in network namespaces (`261cccf`), with ten edges. Nobody had to relist in the rolling restart, the partition or the leader's death. The run was not valid, since
the write p99 reached 2.1 s. It showed two faults in the simulator. Watchers on the edge that was cut off had no events for 14 s, and no figure said so: `backlog_*` now does. And after a restart, caches
keep moving watchers, so a phase that waited for all of them to be fresh never ended.

## A million agents and 100 GB

This estimate is older than the runs above. It is from the costs measured at 2 GB and 10 GB, with writes growing in step to 150,000 a second. They are from before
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
