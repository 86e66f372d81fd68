# A relist with one slow link

**Result.** One edge with a slow link gives what [10,000 real nodes](ultra.md#a-tenth-of-real-nodes) showed: the usual median, a long tail, and watches that an edge ends because its link is full.
We found two causes of lost watches. [One was in the link's pacer](bugs/pacers_floor_floods_slow_link.md), and is fixed. The other is the shedder's resets, and stays.
**The goal of no lost watch is missed, and the tail is no shorter.** Nothing here ran between machines, so that these were the causes there is an inference.

## Showing it

The rows `real-starved`, `real-pinned` and `real-edges` run on loopback, where nothing is paced and no link is late. At a quarter of their size, `real-starved` and a run like `real-edges` lost no watch.

So we used `scripts/fleet-here`, with `BALANCERS=127.0.0.1 CACHES=1 EDGES=4 EDGE_MB=12,50`. The workload was `ultra-real` at scale 0.008, which is 800 nodes, cut down to its first sync and one relist of 60 s.
Nodes dialled once for each connection, since Go's dials starved on our 12 cores, whose machine had a load of 80 to 300. Runs went side by side. One of 4e689641, by the shedder's trace:

| Seconds after the start | The three edges with 50 MB/s | The edge with 12 |
| --- | --- | --- |
| 2 to 15 | Their links are full | So is its link. All its copies have begun, so none waits and none can be passed on |
| 15 to 48 | **Idle** | It shares its link among all those copies, and a storm excuses its delay |
| 48 to 53 | They get its clients | The storm's overtime, twice its peers' time, is over. It calls its link full, and moves all its clients |
| 55 | The last are fresh. The median was 14.6 | 109 watches broke, and one was closed and late |

**What the relist waits for** is the copies that the slow edge has begun. It may begin 1,024 for each kind of caller, however slow its link is, and only those that still wait can go to an idle peer.
With 4,800 nodes and smaller copies, an edge had passed its whole queue on by 27 s, and sent alone until 41.

**Who ends the watches** is then that edge. It resets each moved connection that has bytes under way, and in a relist the simulator lists again after any reset. A watch that is closed cleanly is lost too if its client needs over a second to resume.

Between machines, one edge had lost half of its cores, the median stayed at 18 s, and the edge's overtime would have ended at roughly 35 s of the 39. That fits. We saw nothing that blames the paced dials for the tail, but did not run without them.

## The pacer's floor

Many runs went otherwise. The slow edge's feed stood still, and the balancers closed its connections. We first blamed the test's long queue, and then the addresses that the pacer exempts. With exemptions off it still happened, and a log of the pacer's steps showed its floor at 160 MB/s.

| Six pairs, seeds 6 to 11 | Before | After (ca9b919b) |
| --- | --- | --- |
| The slow edge's longest lag, s | 43, 18, 52, 14, 48, 2.5 | 1.1, 1.7, 0.6, 0.7, **9.4**, 1.8 |
| Runs in which a balancer cut it | 3 | **1** |
| Lost watches | 0, 2,587, 0, 3,277, 0, 1,643 | 234, 124, 42, 548, 0, 270 |
| Nodes' p99, s | 52 to 63 | 51 to 64 |
| With four equal links, four pairs: p99, s; lost watches | 14.9 to 22.6; none | 14.8 to 20.8; none |

So losses are smaller, but **come in more runs**. Before, a run lost none only when the edge had fallen over 40 s behind. The 9.4 s and that cut came at the very end of a run, which counted no loss for it. We did not trace them.

## What failed

9a66d5c5 has these behind environment variables. All ran before the floor was fixed, whose floods hid their effects, so they deserve another trial.

| Tried | p99, s; lost watches | Without it | Why it was left out |
| --- | --- | --- | --- |
| No further copy begins while a round of turns takes over 0.2 s | 42; 0. With 4,800 nodes: 34; 26,022 | 65; 4,530. And 40; 0 | The slow edge's feed stood still in both. The first copies also arrive together, before any has asked for a turn, and all pass |
| The same, and a storm lasts while watches wait at any peer | 59; 0 | 65; 4,530 | One run, and never by itself. It is meant for an edge that calls itself sick over copies that were passed on to it, which we saw once |
| No reset of a connection that has never lost a packet | 58; 0. 56; 615. 57; 0 | 59; 38. 59; 698. 42; 4,047 | Both runs with no loss were flooded. In the other, 554 clean closes were late too |

A first round of the first two, with Go's dials, starved so badly that we dropped it. It lost 3,754 watches with both changes, and none otherwise.

## What is left

- A slow edge should begin only as many copies as its link ends within seconds. The rest could then go to its peers as soon as those are idle, and no watch would have to be moved.
- With Go's dials, 3,200 nodes left all links nearly idle from 4 to 10 s, while dials waited. Their cores were short, so that may be the test's doing.
