# Pacing the dials of a storm

**Result, which stands.** A cache tells its balancers how many more dials to pass on, and the rest wait in HAProxy. It also counts as overloaded when its clients' replies are slow, however idle its cores are.
A stock node then made 6.0 handshakes on quiet cores and 3.7 on busy ones, in place of about 10. That **misses the goal** of 2.5, and the row `stock` got no faster. **Its first storm at full size was slower than before,** and led to [a further rule](bugs/dials_wait_for_slow_cache.md).

It adds to [dials under overload](dials-under-overload.md), whose rules for closing stand.

## The problem

At [full size](where-the-time-goes.md), a stock node made nine handshakes and needed three. Half of the nodes had them after 5.5 s and 90% after 11 s, while the caches were a third idle. The samples of the best storm on 7cebea7a say why:

| One cache's machine, from 0 to 11 s | |
| --- | --- |
| Dials accepted; closed with no handshake; needed | 48,000; 9,700; 11,500 |
| Packets sent each second | 26,000 to 56,000, against 17,000 afterwards |
| The network's tunnel | 0.8 to 1.0 cores throughout, and it never took more than one |
| Idle cores, of 8 | 1 to 4 |
| Threads for handshakes | 1 to 2.4 cores |
| The balancer's check took | 70 to 500 ms |

So **the limit was the packets that the link carries,** and three in four dials on it were spare. The cache measured only its own backlog, which was nil. A handshake that had no reply after 500 ms counted as stalled,
so the cache answered all the other dials of its address. That put more packets on the link.

| Suspect | Verdict |
| --- | --- |
| Handshakes starve at their niceness, behind the copy | No. Cores were idle |
| The balancer's checks | No. It used all six caches from the start, and marked none down |
| The clients' backoff | A little. Go gives up a dial after 10 s and repeats it after 1 s, so after 30 s away the waiting dials fail at 2 s and return at 3 s. The link was full meanwhile |

A second storm showed the same more sharply: 10,000 real nodes on five edges of four cores. All their dials crossed the links in 3 s, and the edges reached their limit of open files. `haproxy.lua` then took live edges for dead 82 times, which lost 37,900 watches.
With `maxconn` lowered by hand to about 7,700 above the lasting connections, the resumes lost none, a tenth as many segments were sent again, and a node made 2.7 handshakes in place of 4.1.

## The design

| Change | How it works |
| --- | --- |
| **A window** (`net/src/window.rs`) | A port wants 1,024 dials for each core between their TLS hello and their first request. Its answer to the balancer's `/livez` says how many places are free, divided among those who ask. `haproxy.lua` sets `maxconn` to its present connections plus that, every 50 ms while dials wait |
| **A backlog elsewhere is an overload** (`net/src/dials/replies.rs`) | That is so while half of the window is taken, or while 32 addresses of a storm each owe a reply for 100 ms. The rules for closing then apply as if the cache's own cores were short |
| An overdue handshake frees one more, not all | In an overload its client is probably only slow |
| A lone dial is sought at the ends of the ports | A program with one watch dials by its own timer, before or after the others |
| `option tcp-smart-connect` | The hello rides on the third packet of TCP's handshake |
| Queues are evened out | Each second, a cache whose queue will take much longer than the others' hands that part on |
| Three kept probes, in turn | A cache is silent only if all three are. One alone can lose the same packet for 2 s |

The window's count includes the kernel's queue, which grows while the threads that accept are behind. It leaves out dials that are 2 s old, or a few stalled clients could shut out all others, unless open files run short.
Dials on the link are not seen, so a balancer takes only half of its share if the answer came late. A cache that says nothing, such as 0.7.0 or one without TLS, gets the limits of the file.

HAProxy's queue is ordered by address, so a node's dials leave it together. A dial that no others of its address follow within 100 ms goes first.

## Options

| Option | Verdict |
| --- | --- |
| A lower `maxconn` in the file | It counts lasting connections too, so the right number depends on the fleet, and a wrong one shuts clients out |
| The cache names `maxconn` through the agent check | It would need its count of lasting connections for each balancer and each of its two names there. A wrong count would stay wrong, where a change of the present number corrects itself |
| Every address's first dial goes first | Tried. It parted each node's two programs by seconds, and a resume made 2.6 handshakes a node in place of 2.2 |
| HAProxy passes on four dials of each address, and closes the rest when the cache says so | Not built. It needs Lua for each dial, and polling. By estimate it saves a quarter of the packets, and a fifth of the nodes would wait a further round for their second program |

## Measurements

Single runs of 700 client-go nodes with an add-on each, 19 s away, on eight shared cores of a virtual machine whose load was 80 to 140. `tc` held the caches' ports to 20,000 packets a second.
The clients lacked processor time throughout, so only the counts say much. A node needs three handshakes.

| Build, each with the changes above it | Handshakes a node | Packets dropped | Failed renewals | Nodes' p99, s |
| --- | --- | --- | --- | --- |
| b8c69d65 | 10.4 | 59,000 | 160 | 22.1 |
| Slow replies, the lone dial and `tcp-smart-connect` | 6.0 | 28,000 | 92 | 16.7 |
| The window, at the highest load | 6.5 | 194 | 96 | 25.1 |

In the last run, 3.7 dials of each sampled address were answered while one handshake was overdue, which led to the rule for those.

The next table has the same machine with no limit on packets, at a load of 115 to 290. The builds took turns, each behind its own files. The newer is 1926f04b's balancer before a build of about 9dc769d2.

| Each run | b8c69d65 | Paced |
| --- | --- | --- |
| 800 client-go nodes, 2 s away: handshakes a node | 10.3 | 3.7 |
| Their p99, s; the caches' core-seconds | 7.7; 12.2 | 6.0; 9.6 |
| Unanswered requests; failed renewals | 24; 0 | **38; 2** |
| 1,000 simulated real nodes, three caches on two cores: resume, s | 4.4, 4.4 | 3.9, 5.0 |
| Their handshakes a node | 2.2, 2.2 | 2.3, 2.2 |
| Their relist, s | 12.6, 12.8 | 12.5, 12.7 |

So where the caches' own cores are the limit, pacing changes nothing. The old rules already saw that backlog.

On 32 quiet cores, one run of `stock` on 1926f04b took 7.0 s at p99, with 6.0 handshakes a node. Three earlier runs of 001485e9 took 6.3 to 7.0 s with 8.5 to 10.0, and 0.7.0 took 5.6 to 9.9 s.
So spare handshakes do not set that row's time. We did not trace what does, nor why 6.0 remain.

### At full size

One storm on e709cc4d, which had the window but did not even out queues. The hosts took half of the cores of two caches, beside the one that is slow by design, so it cannot be set against the earlier storms.

| | 7cebea7a | e709cc4d |
| --- | --- | --- |
| Handshakes done: half, 90%, the last, s | 5.7, 10.9, 17.3 | **8.6, 17.5, 24** |
| Dials closed with no handshake, at a healthy cache | 13,000 to 20,000 | 23,000 to 30,000 |
| Segments that a healthy cache sent again in the first 10 s | 4,700 to 15,000 | 1,100 to 2,100 |
| Handshakes a node, until the end of the run | 9.0 in 50 s | 13.7 in 200 s, in which clients were moved off three sick caches |

It showed two mistakes. Dials [stayed in a slow cache's queue](bugs/dials_wait_for_slow_cache.md). And a late answer cut a balancer's share to an eighth, which probably let the copy starve the dials from 3 to 6 s, since the copy fills any link.
With three mock caches, of which one took five times as long for a dial, evening out the queues took 5,600 dials from 11.9 s with 354 timeouts to 4.6 s with none. With equal caches it moved nothing.

## What is left

- Every spare dial still crosses the link, at about five packets. The link stays the limit on these machines, and only closing them in the balancer would lift it.
- A node whose clients are moved, or whose cache is calm, has all its dials answered.
