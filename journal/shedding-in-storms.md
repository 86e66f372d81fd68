# An overloaded cache keeps the watches that it has begun

**Result.** In a storm, a cache now steers only work that has not begun. Overloaded edges lost 796 and 0 watches where 0.7.0 lost 9,121 and 26,948, and starved caches 0, 0 and 116 where it lost 3,825.
**The goal of none in five seeds each is not shown.** A storm is no shorter for it. This amends [the shedder's rules](shedder.md#the-rules-in-060) and [their pace](pacing-moves.md).

## The causes

We had blamed the shedder, since runs without it lost nothing. Its trace (`--log-level tidemark_cache::handoff=trace`) shows that it caused the smaller part.
Behind edges, 0.7.0 lost 9,121 watches in one run. Only 381 of those fell in the seconds in which the shedder moved anybody.

| Seen in the trace | Cause |
| --- | --- |
| An edge went from 555 connections to 7 in a second, with no move, once its proof was 3 s old | One refused read closed its connection, and so ended every watch on that |
| Connections fell once the proof was 10 s old, while the peers had queues or no proof either | A cache without a proof took itself for cut off, though it still heard its peers |
| An edge that was 0.3 s late moved 230 connections, and went on when it was on time again | A cut of the weight was always carried out in full |
| A cache moved 183 connections to peers at which over 1,000 dials waited | Waiting dials make no delay, so those peers seemed to have room. The storm also counted as over |

## The rules

| When | Then |
| --- | --- |
| A read is refused for want of proof | Its connection takes no more requests, but its watches go on. If all peers are busy too, the connection stays as it is |
| A crowd has arrived, and the cache is still late or has a queue | It is not sick. That holds until half of its peers have finished, and for twice their time beyond: at least 4.5 s, and at most 60 |
| In such a storm it has no proof for 10 s, and all its peers report that they are busy | It keeps its watchers, until 5 s after a peer has ceased to be |
| Watches or dials have waited for 3 s, and a peer has no queue | It shows the balancer 1% of its weight. The last waiting watches are refused, and the other watches of their connections stay |
| A crowd arrives, and its process gets under 45% as much of the time as the others' do | It gives up its weight, and refuses all that has not begun |
| It is sick, and over 1 s late, or its link is bad, or it seldom runs | It moves its clients at once, as before |
| It is sick, and less late than that | It waits 3 s more. It then moves clients only while it is late and most peers have room |
| An edge's feed alone is far later than its peers' | It tries another member before it counts as sick, at most once a minute |
| A late feed or a standstill has not shown for 3 s | The whole weight is back. Each relapse doubles that time, up to 32 s. A standstill that returns may be a quota, and is treated like the next row |
| Any other sickness has ceased to show | It rests and doubles its weight as before, since only clients can show whether it is well |
| A balancer asks for its weight | No sickness makes it fail `/readyz` |
| None does | It fails `/readyz` while a sickness shows, and for the same 3 to 32 s after. With its share of clients, it also fails while a sick peer sends some away |

The reports have not changed, so a pool may mix this build with 0.7.0. Those caches go on moving clients by their own rules.

## Measurements

These are single runs on five cores of a machine that compilers and tests kept at a load of 60 to 400. So the times say little, and the overload differs from run to run.
Our builds are release builds without link-time optimization. None has the closing of unproven dials, which came later. Caches logged their trace in all runs.

The edges' row is [the simulator's small overload](../crates/bench/README.md#real-nodes): 1,000 nodes, three edges on one core, and the members and full caches on another.
Each build has the changes above it. The first two changes were not measured apart.

| Three edges | Seed | Lost watches | Whole nodes resume; relist, s |
| --- | --- | --- | --- |
| 0.7.0 | 1 | 9,121 | 26; 29 |
| | 2 | 26,948 | 43; 50 |
| A refusal keeps the other watches (5456f9bd), and a draft of the shedder's rules (10405d12) | 1 | 14,982 | 42; 33 |
| A refusal closes nothing while all peers are busy (86f67bb1, with 14f3ea50) | 1 | 4,515 | 32; never |
| Watchers stay without a proof while all are overloaded (30924bf9) | 1 | 796 | 38; 61 |
| | 2 | **0** | 43; 33 |

The 14,982 came near the end of 30 s in which no edge had a proof. In the run that never finished, none had one for 80 s.
We stopped a run with seed 3, whose first sync alone took 134 s. The 796 came in the one second by which an edge got its proof back later than its peers. 2ea50336 waits 5 s for that, and has only a test in the model.

| 800 real nodes, with every process on three cores | Seed | Lost watches | Resume; relist, s |
| --- | --- | --- | --- |
| 0.7.0 | 2 | 3,825 | 22; 47 |
| 30924bf9 | 1 | **0** | 13; 31 |
| | 2 | **0** | 39; 49 |
| | 3 | 116 | 45; 42 |

Of the 116, 98 broke 3.6 s after the caches' start. Probably the starved simulator noticed their death only then. The other 18 match one connection that was moved to even out the load, while a third cache still had a queue.
With 1,600 nodes, 0.7.0 lost 20,761.

| `nodes-slow` at scale 0.12 | Lost watches | Resume; relist, s |
| --- | --- | --- |
| 0.7.0 | 827 | 2.81; 6.18 |
| 14f3ea50 | 0 | 2.87; 7.71 |
| The same with that cache dead | 0 | 1.43; 7.38 |

So on shared cores, a slow cache's resume cost twice a dead one's in both builds. `sick_cache_keeps_clients.py` passes in all three cases.

## What failed

| Tried | What happened | Now |
| --- | --- | --- |
| A refusal always takes the connection out of use (5456f9bd) | 2,000 programs ended up with 3,590 connections, and each further one cost handshakes | Only if a peer may do better |
| A cache that runs 5% of the time keeps clients whenever it is on time (10405d12) | The agents' p99 was 605 ms, against 186 with that cache dead | It moves them all: 153 against 189 |
| No move at all in a storm, in the model | With nearly full links the mean delay was 27 s, against 9.4 with no shedding | Late caches still send clients gradually to an idle one on trial |
| A storm that lasts as long as all are late, in the model | A lasting overload was never evened out: 9.5 s | It ends 60 s after the last client was let in |
| Half of the peers keep a storm going | [Two sick caches excused each other](bugs/few_new_clients_excuse_sick_caches.md) | More than half |

## What stays

- When the members lack processor time, edges leave one after another and join all their slices again. That is probably why none had a proof for up to 80 s.
- A cache evens out the load once its own storm is over, even if a third cache's is not.
- An edge's change of member has been tested only in the model. It is not made during a storm.
- A feed that is late only under load gets its whole weight back every 32 s, and then loses it again.
- Parked dials are not closed in order to send them to an idle peer. Only the weight steers new ones.
