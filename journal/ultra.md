# 100,000 whole nodes

**Result.** On 6daa1f0c, 100,000 nodes on 24 edges resumed in 16.7 and 5.7 s at p99, and relisted in 65 and 38 s. No promise was broken in any run. **Most goals were missed,** and every run lost watches.
On the quieter machines, the resume and the shared collections stay flat as edges are added. A node's own objects and the controllers do not, because three members serve them all.
Real nodes behind HAProxy are slower: 10,000 on three edges resumed in 21 s. [With paced dials and five edges](#a-tenth-of-real-nodes) they take 6.8 s, and lose no watch in a resume.

## The question

**Does a fleet's time to fresh stay flat as edges are added?** One machine of 32 cores holds about an eighth of `ultra`, and its servers and clients then
compete for cores and share no link. What three members and three full caches do for 24 edges, over real links, shows only on about 50 machines.
So we run an eighth of the fleet on three edges, and then all of it on 24, with the same machines for each role.

On that one machine, with no shared collections, costs grew in step with the fleet until it ran out of cores. The whole fleet did not finish in 200 s. One run each:

| Edges, with 4,167 nodes each | Resume: p99, s | Core-seconds: members; edges | Relist: p99, s | Core-seconds: members; edges | Sent by the members, GB |
| --- | --- | --- | --- | --- | --- |
| 3 | 1.8 | 7; 19 | 4.2 | 24; 44 | 1.1 |
| 6 | 3.3 | 15; 37 | 7.7 | 40; 86 | 2.3 |
| 12 | 8.5 | 39; 99 | 24.7 | 108; 308 | 5.2 |

**What holds a controller back on a real link?** On one machine with a shaped link it is its share of the turns at some moments, and TCP at others.
That link has no tunnel, which loses packets and competes for the edge's cores. Six machines with one edge can tell the two apart.
They showed that the edge overfills its tunnel. So twelve machines were to tell **whether a stricter pace helps controllers and nodes.**

**Do 100,000 real nodes resume within 5 s behind our balancer, and lose no watch?** They should also relist within 1.5 times what the links allow, and come through a rolling restart with no relist, and through a power cut of the store's leader.
On one machine, 4,000 of them now [resume in a quarter of 0.7.0's time](where-the-time-goes.md#on-one-machine). But its 32 cores hold only 8,000 with their clients, and loopback loses no dial.
So a tenth runs first, on edges with 500 nodes for each core, and the whole only if that is well.

## The machines, and their floors

There were 68 virtual machines. The members, the full caches and the coordinator had 8 cores, and 24 edges and 37 hosts of clients had 4. Traffic crosses tunnels that take about 3 core-seconds for a GB.
A machine of 4 cores sent 500 MB/s or 70,000 small writes a second, and took 8,300 connections in 0.55 s. One of 8 sent 880 MB/s.
**Each run had other machines, and their neighbours took up to half of some hosts' time.** So compare runs with care.

| | Floor, s | From |
| --- | --- | --- |
| Resume | 1.8 | An edge's 4 cores: 3.6 core-seconds for [the floor's server](roofline.md), about 2.5 in the tunnel. The clients pause for 0.25 s |
| A node's own objects | About 2 | The same. The members need 1.1 s for their 3 GB |
| Shared collections | 31 | 310 GB at 12 GB/s, while the events of those who are done grow to 2.7 GB/s |
| Controllers | About 5 | The slices, three copies of 1.8 GB, and 0.73 GB through an edge |

## The runs of 0.6.0

All three used 6daa1f0c with TLS, were valid, and ended only when every watch was fresh. They checked 980, 719 and 66 million events.
A *sick* restart has one edge at a quarter of its speed, and the leader loses power 1 to 2 s after the caches start.

| p99 or the last controller, s | Whole, first | Whole, second | Goal | Real nodes, a tenth |
| --- | --- | --- | --- | --- |
| Resume | 16.7 | 5.7 | 2.7 | 21 |
| Sick resume | 18.3 | 5.2 | 1.25 times that | 30 |
| Relist: a node's pods | 9.7 | 7.9 | 4 | 22 |
| Shared collections | 65 | 38 | 39 | 52 |
| Controllers | 38 | 36 | 20 | 18 |
| Sick relist: the same three | 14; 78; 41 | 13; 38; 48 | 1.25 times those | Spoilt |
| Rolling restart: relists; lost watches | 756; 4,893 | 0; 656 | None | 34,007; 44,062 |
| Lost watches in the whole run | 60,938 | 2,203 | None | 112,703 |
| Time taken from the edges: resume; relist | 12%; 8% | 7%; 5% | | 9%; 8% |

In the first run, the worst edge lost about 60% of its time. Its first sync had not ended when the resume began, and some of its relists ran into the next phase.

**Real nodes** ran `ultra-real` on three edges, behind 24 HAProxies with the shipped file. Their full caches had 4 cores, and their leader was killed and kept its power.
A node made about 8 handshakes in a resume. Those took half of the edges' time, and each edge reached its limit of 19,600 connections.
The rolling restart began a server every 8 s, but a drain took up to 15. So two of the three edges drained at once, which is harsher than the runbook's way.
The last drain overlapped the next kill, and `scripts/fleet` started that edge twice. The surviving process escaped the last kill, which spoilt the sick relist.
It also kept the port from the next run, so **the frugal eighth did not run on this build.** The comparison rests on the earlier eighths below.

## A tenth, of real nodes

10,000 real nodes ran on five edges of 4 cores, with 13 hosts of clients that had two HAProxies each, because a process there may open only 20,000 files.
That is 500 nodes for each core of an edge, where 0.6.0 had 830, and its rolling restart left 12 s between servers, not 8. So the columns below compare with its 21 s only roughly.
The first three are b8c69d65 on the same 26 machines, one run each. All were valid, and no promise was broken in 82, 40 and 37 million events.
In the first the store's leader lost power in both sick restarts. The next two killed it, and left out the rolling restart.

The last is b2cd8188 on other machines, where one edge lost half of its cores. It was valid too, with 82 million events. Its first power cut came 26 s late, in the rolling restart, so its sick resume had only the slow edge.

| p99, s | The balancer's file of that build | A low `maxconn` | Three probes for each edge | b2cd8188, with paced dials | Goal |
| --- | --- | --- | --- | --- | --- |
| Resume; its median | 7.0; 4.2 | 8.6; 2.8 | 6.6; 4.2 | 6.8; 3.4 | 5 |
| Its handshakes for a node | 4.1 | 2.7 | 3.9 | 2.8 | |
| Sick resume | 13.2 | 7.3 | 13.8 | 10.4 | |
| Relist; its median | 26.1; 18.2 | 21.1; 15.5 | 25.3; 16.7 | **38.9**; 18.0 | About 22 |
| Sick relist | 30.6 | 26.9 | 25.6 | 30.8 | |
| Rolling restart: relists; interruption | 0; 0.9 | | | 0; 0.17 | No relist |
| Lost watches | **38,401** | **2,300** | **6,338** | **624** | None |
| Times that a balancer cut a live edge | 82 | 1 | 38 | 0 | None |

**The tenth was not well, so the whole did not run.** The relist's goal is 1.5 times the 15 s that its 46 GB take at 600 MB/s from each edge. They sent 450 to 860.
All but one of b2cd8188's lost watches came in the relists: 409 broke, and 214 were moved by an edge that called its link full. [One slow link](slow-link-in-relist.md) gives such losses and such a tail on one machine.

- **Our own balancer lost the watches.** All 22 dials of each node crossed the links at once, with 700 MB of hellos. The clients' hosts resent 130,000 segments a second, and every edge sat at its limit of 19,600 connections.
  The one connection by which `haproxy.lua` probed an edge then went unanswered for 2 s, and it closed that edge's connections. 517 more were moves of over a second in the rolling restart.
- **We first blamed the lost packets alone.** Three probes removed the cuts from the resumes. But 36 of the remaining 38 were at one edge, whose metrics stalled too.
- **Spare dials are cheapest in the balancer.** A `maxconn` that let an edge have 11,700 connections, and 6,000 while it started, cut the resent segments to a tenth. In that resume one edge lost half of its cores to its host, which set the p99.
  No fixed number suits every fleet, so caches now [set that limit themselves](pacing-dials.md).
- **An edge's processor sets the resume.** With its tunnel it opens 10,000 watches a second at best, so its 2,000 nodes need 4.5 s. Handshakes took 48% of the edges' 85 core-seconds, and the tunnels about 45 more. The members took at most 1.3 cores each.
- In the first relist the edges' links were nearly idle for 9 s, behind the dials.

## Earlier runs

`ultra-faults` with TLS. All were valid, and the large ones checked 656, 778 and 861 million events. The first two builds had no link-time optimization.

| p99 or the last controller, s | Eighth, 3df4bc53 | Whole, with the first two changes | Eighth, 34894236 | Whole, 34894236 | Whole, 9031532a | Goal |
| --- | --- | --- | --- | --- | --- | --- |
| Resume | 11.7 | 7.1 | 7.8 | 5.4 | 7.5 | 2.7, and 1.5 times the eighth |
| Sick resume | | 8.8 | | 5.5 | 7.0 | 1.25 times that |
| Relist: a node's pods | 8.2 | 15.7 | 8.3 | 8.8 | 13.3 | 4 |
| Shared collections | 79 | 81 | 86 | 41 | 63 | 39 |
| Controllers | 8.7 | 40 | 15 | 34 | 59 | 20 |
| Sick relist: the same three | | | | 16; 44; 46 | 15; 82; 72 | 1.25 times those |
| Rolling restart: relists; lost watches | 817; 68,000 | 0; 43,051 | | 0; 9,071 | 6; 53,731 | None |
| Lost watches in the whole run, among 1.8 million | | 53,282 | | 27,150 | 145,268 | None |
| Time taken from the edges in the relist | Half, from one | 7% | About 10% | 4% | 9% | |

In the second column the leader lost power 13 s late, and was still missing in the relist. In the third, one of the four hosts of clients lost half of its time, which flatters the comparison.
In the last, a member lost a third of its time, and 688 watches were not fresh when we ended the sick relist after 97 s. We cannot say how much of that column is the machines, and how much the newer build.

## The changes

| Change | What it gains by itself |
| --- | --- |
| [The pace survives stalls](bugs/stalls_idle_the_link.md) (c1fce970) | In a model with stalls for 60% of the time, from 2% of the remaining link to 45 to 66% |
| [No block ends at a split revision](bugs/backlog_rests_at_split_revision.md) (7bf277e9) | From 92 relists to none, on one machine |
| An edge asks for 2,048 slices at once, not 512 (93352a3c). A key's slice takes one search, not three (aa4d2e30). Copies give way to crowds of joins (600f15af) | Not measured apart. Together, the agents' resume went from 6.2 to 3.9 s between two runs. A full cache fills up to 2 s later, and took 18 to 25 s when the leader died too |
| A cache passes the end of its queue on to idle peers, and its crowds write every 400 ms meanwhile (34894236) | Not measured apart. With 3,000 nodes on links of 60, 240 and 240 MB/s, and the row above, a relist went from 37 to 24 s, and from 4,133 lost watches to 25. Before, an edge's speed halved as its clients went live |
| A silent peer is kept while many connections lose packets (8fd7de45) | With 640 nodes and 20% loss, from 137, 34 and 65 broken watches to none. In one run of each build the cache refused reads and closed watches, 47 before and 1,231 after |
| A crowd's watcher leaves without its backlog (57169eb9, removed) | Nothing: an overloaded link drained no sooner |
| [Edges are dealt out to the members](bugs/edges_crowd_one_member.md) (0f59ddc3) | With nine edges on 16 cores and members' links of 40 MB/s, a node's pods took 2.7, 2.2 and 2.3 s against 3.0, 2.8 and 3.8. At 20 MB/s on an overloaded machine it gained nothing, and two of its three runs were not valid, which we did not trace. At full size the members now finish within a second of each other |
| [A waiting controller goes to the first filled cache](bugs/controller_waits_for_slowest_cache.md) | Not measured apart. In the first run one cache took 37 s to fill, and the controllers were done after 38 |
| The check shares its work evenly among cores | 89 and 58 ns for each event, against 105 and 128, on other machines. It is still bound by the coordinator's 8 cores |

## What holds a controller back

**It is TCP's window.** These machines use BBR, which sizes the window by the shortest round trip. On both hops it stayed near 1.3 MB, while the edge's own traffic raised the round trip from 2 ms to about 20.
That gives 60 MB/s. The controller's connection lost almost nothing, and often had unsent bytes waiting. We tried these with one edge, once each, as temporary constants:

| | The controller, MB/s | The nodes' relist, s |
| --- | --- | --- |
| 4,167 nodes on two hosts, unchanged | 80 | 28 at the median |
| Bulk answers have the weight 12, not 4 | 95 | 30 |
| And turns of 512 KiB | 105 | 27 |
| And Reno in place of BBR, for all connections | 115 | 42 |
| 3,000 nodes on eight hosts, unchanged | 50 | 27 at p99 |
| Weight 12, and no address is exempt from the pace | 55 | 20 |
| That, and the pace is cut when 40% of its samples are late, not 75% | 62 | 23 |
| The same with 20% | 64 | 29 |
| The same with 50%, and no tolerance for stalls | 71 | 22 |

None removed the limit. The edge's stolen time fell from 15% to 1% over the last five rows, which may explain their gains. So we kept none.
We did not try a loss-based congestion control for the controller's connection alone. It would not reach 20 s either, since the full caches need 15 s to fill.

## Lost watches and late events

A watch counts as lost if it ends with no restart to explain it, and is not fresh again within a second. The results list them by edge and by how they ended.

A watch that is interrupted while any cache starts is not counted, so the counts of a rolling restart are too low. Its agents' interruptions had a p99 of 5.0 and 0.34 s.

| Seen in the two whole runs of 0.6.0 | Count | Cause |
| --- | --- | --- |
| Ended cleanly outside the rolling restart, and back within 13 s | 54,172; 1,304 | Mostly a slow edge that moved its clients. In the first run, 97% left the two edges that called themselves sick with no fault of ours. In the second, 58% left the one that we slowed |
| Ended cleanly in the rolling restart, and back within 2.5 and 1.4 s | 4,893; 656 | Their move took over a second |
| Relisted in the rolling restart | 756; 0 | None was told "too old". They were probably still catching up at the next phase's kill, which demands a relist. A member had lost half of its time, and two edges fell 6 s behind. The real nodes' relists had no "too old" either |
| Broken | 1,873; 243 | Most came in a relist, when the tunnel drops about 7% of the bytes. Earlier runs showed edges taking live clients for dead then. We captured no packets |
| A few nodes fresh only after 13 to 16 s | | Probably the reset of their old connection was lost, and Go's keepalive takes 15 s |
| Events up to 28 and 5 s late in a resume | 11 and 1.1 million | An edge that is out of cores serves new clients first |
| Events up to 48 and 23 s late in a relist | 4.1 and 0.24 million | Probably TCP's backoff. With no fault, about half went to one or two hosts of clients. In the first sick relist, three quarters came from two edges |

## What is left

- **An edge's processor sets the resume.** A node costs it 2.2 ms: 0.6 in handshakes, 0.2 for slices, and the rest in a flat profile. With no fault, an edge and its tunnel already use 2.8 of 4 cores.
- **The members' joins set a node's own objects.** Each member makes about 150,000 a second for 6.5 s, on 4 of its 8 cores. Compression and searches of the tree lead a flat profile, with 11 and 7%. We did not find why the other cores stay idle.
- **The pace does not see loss.** It waits for three quarters of its samples to be late. With two hosts of clients, an edge's tunnel dropped a quarter of its bytes.
- An edge that has left a sick or dead member returns as soon as that is well, even in a storm. Its feed then lags for up to a second.
- Filled caches still pass no copies on. All start together here, so none is filled when it would help.
