# Moving clients no faster than the next cache takes them

**Result.** On one machine, a rolling restart of real nodes behind HAProxy went from 16,418 lost watches to 10 and 449 in two runs. **The goal of none is missed.**
In the shedder's model, healthy caches no longer swamp one that is on trial. All changes are in 540a4a97. They amend [the shedder's rules](shedder.md#the-rules-in-060), and supersede the drain of [moving-watchers](moving-watchers.md#rolling-restart).

## The causes

We read them from each edge's connections, moves and log in [the runs of 100,000 nodes](ultra.md#lost-watches-and-late-events).

| Seen | Cause | Change |
| --- | --- | --- |
| Lost watches ended early in a drain of 2 s | The drain spread the watches, but a node dials when the first of its watches ends. So nearly all kubelets dialled within about 300 ms | Connections leave one after another: 4,000 watchers a second for each of up to four peers, in 10 s at most |
| | HAProxy holds a refused connection for a second | The port stays open, and nobody leaves until `/readyz` has failed for 1 s |
| An edge that had just started had 7,000 connections within 2 s | A balancer that counts connections gives the emptiest cache everybody | Among five or more caches, one that starts while another drains raises its weight over 12 s |
| 11 healthy edges moved 1,800 connections at once, for a slow one whose share was about 130. That phase lost 10,310 watches | A nearly empty cache is always quick. So each cache that was 100 ms late sent it its whole excess | That happens only if no other cache has its full weight |
| | Each peer moved 2% a second, so 23 could send nearly half a share in a second | They share one budget: 6% of a share a second, and at most half of the lack |
| A gateway that was 177 ms late gave up all its clients | Every sick cache moved all of them within a second | One that is less than a second late takes up to 4 s |
| The 410s in the logs each followed an edge's cut to 84 or 74% for a late link | Probably its resets broke watches inside a revision | It resets nobody while it keeps half of its share |

The 124,000 moves [in front of Kubernetes](kubernetes-at-full-size.md) fit the fourth and fifth causes, with a stalled cache that refused whoever came. That run has no samples over time, so this is inferred.

**A count of lost watches flatters a quick rolling restart.** It leaves out every interruption during which any cache starts. Read the interruptions too.

## Measurements

These are single runs, with 16 cores set aside on a busy machine. Before is d8582f5c. After is 540a4a97 without the corrections under "What failed", and without link-time optimization. No run had a relist.

| Rolling restart | Lost watches | Agents' interruption: p99; longest, ms | The same for endpoint slices | A stop takes, s |
| --- | --- | --- | --- | --- |
| 3,200 `real-nodes` behind HAProxy, three caches on four cores: before | 16,418 | 4,168; 6,029 | 7,324; 12,345 | 2.8 |
| After | **10** | 75; 432 | 114; 1,402 | 9.8 |
| After, with those corrections | **449** | 91; 448 | 1,531; 2,552 | 9.8 |
| 3,200 `nodes` on the same caches: before | 382 | 825; 1,172 | 1,063; 1,410 | 2.4 |
| After | 0 | 76; 174 | 105; 175 | 6.9 |
| A tenth of `ultra-faults` on eight edges of one core, one every 1.5 s: before | 0 | 2,427; 2,773 | 2,578; 2,927 | |
| After | 0 | 874; **1,529** | 646; 1,327 | |

Three caches have no slow start, so the first two pairs mostly show the drain. The other changes were not measured apart.
The price is a longer stop. If the operator does not wait for it, more caches drain at once: on the eight edges a node made 3.2 connections, where it had made 2.5.

**The 449 were all kube-proxy's,** and were back within 3 s. They match that run's 112 failed dials, with four watches each. Probably a cache closed those [as spare](spare-dials.md#the-rule):
a drained kubelet's watches end one by one, and so make requests with no dial. Ending a connection's watches together might cure that, and was not tried.

| In the model, one seed | Before | After |
| --- | --- | --- |
| 24 caches restart in turn, behind a balancer that counts: most arrivals at one in a second; most connections, for a share of 250 | 230; 437 | 46; 294 |
| Five equally late caches and one on trial, behind one that draws lots: most arrivals in a second; all moves, for a share of 1,000 | 227; 2,173 | 42; 1,477 |

The four scripts for sick caches and slow links still pass. In one pair of runs with 2,000 nodes, `nodes-slow` lost no watch. Its resume took 1.00 s, against 0.61 with a dead cache, and its relist 2.26 against 2.02.

## What failed

| Tried, in the model | What happened | Now |
| --- | --- | --- |
| Never moving clients at once to a cache on trial | With two caches, clients followed too slowly when the sickness changed machines | The rule stays for that case |
| Sending such a cache nobody after a storm | With nearly full links the mean delay was 10 to 14 s, against 9.4 with no shedding | Late caches send it clients gradually |
| The slower filling by itself | Behind a balancer with no weights, a slow cache caused 7,200 moves in 15 minutes. Probably its weight was full before its clients had come, and it then gave up all of them | Such a relapse cuts the weight in steps |

By reasoning we dropped a weight that follows a cache's own connections, and an end to favouring emptied caches. Behind a balancer that draws lots, the last of 24 caches would get nearly three shares.
In the model it still gets 2.2 to 2.4 if one restarts every 2 s, so leave time between them.

## What stays

No closing rule became needless. A cache without proof still closes the connection of a client that it refuses, and a sick one still gives clients to peers that have a queue of their own.
Caches with only the Kubernetes API know of no peer, so they spread their connections only with `--shutdown-watch-termination-grace-period`.
