# 100,000 whole nodes

**Result.** A resume stays flat: 100,000 nodes on 24 edges took 5.4 and 7.5 s at p99, and an eighth of them on three edges took 7.8. The relist of shared collections stays flat too.
A node's own objects and the controllers do not, because three members serve them all. No promise was broken in any run. **Most goals were missed,** and every run lost watches.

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

## The runs

`ultra-faults` with TLS. All were valid, and the large ones checked 656, 778 and 861 million events. The first two builds had no link-time optimization.
A *sick* restart has one edge at a quarter of its speed, and the leader loses power 1 to 2 s after the caches start.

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

## Lost watches and late events

A watch counts as lost if it ends with no restart to explain it, and is not fresh again within a second. The results list them by edge and by how they ended.

| Seen | Cause |
| --- | --- |
| Ended cleanly in the rolling restart, and back within 3 s | They went to an edge that had just started, and that was taking thousands of connections |
| Ended cleanly in a storm, and back within seconds, or much later for shared collections | Their connection was moved, or closed after a refusal. On the next edge they waited behind its own crowd. This is the largest group, and we did not trace the longest waits |
| Broken in a relist | The network dropped 5 to 20% of the bytes, and the edge took live clients for dead. Some remain after the fix, when a sick edge resets its connections |
| Broken 3 s after a kill | Probably the dead edge's kernel was still sending. These may be the 10 to 24 watches of [earlier runs](figures-of-0.4.0.md) |
| A few nodes fresh only after 13 to 16 s | The reset of their old connection was lost, and Go's keepalive takes 15 s. The times fit, but we captured no packets |
| Events 2 to 6 s late in a restart | An edge that is out of cores serves new clients first |
| Events 15 to 50 s late in a relist | Probably TCP's backoff. Where we looked, most went to the host that lost half of its time |

## What is left

- **An edge's processor sets the resume.** A node costs it 2.2 ms: 0.6 in handshakes, 0.2 for slices, and the rest in a flat profile. With no fault, an edge and its tunnel already use 2.8 of 4 cores.
- **The busiest member sets a node's own objects.** Edges choose a member at random, and one run had 11, 4 and 9. They finished after 9, 4 and 6 s. An even choice should give about 6.
- **A controller gets 30 to 50 MB/s** through an edge that is sending shared collections, after 10 s or more for the copy. It is no longer bound by one core. We did not find its limit.
- An edge whose own link loses packets blames its member, moves, and joins 50,000 slices again.
- Filled caches still pass no copies on. All start together here, so none is filled when it would help.
- The check takes 70 to 110 s, with all machines idle. Sorting its reports by worker gained nothing that we could see.
