# Pacing the dials of a storm

**Result, which stands.** A cache tells its balancers how many more dials to pass on, and the rest wait in HAProxy. It also counts as overloaded when its clients' replies are slow, however idle its cores are.
[The figures](#measurements) are from a small, busy machine.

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

So **the limit was the packets that the link carries,** and five in six dials on it were spare. The cache measured only its own backlog, which was nil. A handshake that had no reply after 500 ms counted as stalled,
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
| **A window** (`net/src/window.rs`) | A port wants 1,024 dials for each core between their arrival and their first request. Its answer to the balancer's `/livez` says how many places are free, divided among those who ask. `haproxy.lua` sets `maxconn` to its present connections plus that, every 50 ms while dials wait |
| **A backlog elsewhere is an overload** (`net/src/dials/replies.rs`) | That is so while half of the window is taken, or while 32 addresses of a storm each owe a reply for 100 ms. The rules for closing then apply as if the cache's own cores were short |
| An overdue handshake frees one more, not all | In an overload its client is probably only slow |
| A lone dial is sought at the ends of the ports | A program with one watch dials by its own timer, before or after the others |
| `option tcp-smart-connect` | The hello rides on the third packet of TCP's handshake |
| Three kept probes, in turn | A cache is silent only if all three are. One alone can lose the same packet for 2 s |

The window's count includes the kernel's queue, which grows while the threads that accept are behind. It leaves out dials that are 2 s old, or a few stalled clients could shut out all others.
Dials on the link are not seen, so a balancer takes only an eighth of its share if the answer came late. A cache that says nothing, such as 0.7.0 or one without TLS, gets the limits of the file.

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
