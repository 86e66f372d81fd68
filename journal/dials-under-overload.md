# Dials under overload

**Result.** An overloaded cache makes each node's needed handshakes together, and closes the other dials. On one core, 1,000 real nodes made 2.9 to 3.7 handshakes each, where 0.7.0 made 5.7.
At full size on quiet cores, the pinned row resumes in about 0.4 of 0.7.0's time, with 2.3 handshakes a node. **That misses the goal of 0.12.** [The smaller runs](#measurements) are single ones on a very busy machine, and there the last build was slower than 0.7.0.

It supersedes the order and the limits of [spare dials](spare-dials.md). That entry's counting, and its file for HAProxy, still stand.

## The problem

At about 1,000 real nodes for each core, 0.7.0 fell over a cliff. Addresses took turns breadth first, so a node's handshakes lay a whole round apart. After 2 s its parked dials were answered
whenever a turn was free, though no core was. That made the rounds longer, Go failed the waiting dials after 10 s, and all were dialled again.

A prototype closed an address's dials after two connections or one spare handshake, once 500 were parked. It took 4,000 nodes on four cores from 37 s to 9.4.
But with client-go the unanswered requests rose from 63 to 1,202, and each waited a second to try again.

## The rules

Closing a dial that somebody waits for delays a read by a second, and fails a write. So the less sure it is that a dial is spare, the further behind the cache must be to close it.
The *backlog* is the parked dials times the measured time of a handshake, which includes its wait for a core.

| What is known of an address's remaining dials | They are closed |
| --- | --- |
| The balancer has numbered them, and the requests equal them | In any storm, as before |
| The requests equal or exceed them, and none is known to be elsewhere | At a backlog of 1 s, which is Go's pause |
| Some are elsewhere, or some have no request and a search has not found their program | At a backlog of 3 s, or with 8,192 parked |
| The address stands for hundreds of clients, and three quarters of its last 32 handshakes were spare | The same. Those who waited dial again, with no spare dials among them |
| No client with that length of hello has thrown a handshake away, or a handshake of the address is under way | Never |
| Dials of the address were closed in the last 10 s | Only if one program explains them all, or the count has proved wrong |

- **Order.** An address that has had a handshake goes before those that have had none. So do a lone dial from an address of its own, and the next try after a closing. The others keep one turn in eight.
- **Search.** A program's ports form a run. The first two handshakes go to the two ends at once, and each connection's requests strike out as many neighbours. So a node takes two handshakes, also among eight at one address.
  Where the runs are mixed, each request that is missing is worth one more try, or two if a search is then likely to succeed.
- **Evidence.** A third handshake used to show that the address throws spare ones away. What another address has shown of the same hello now does, once two programs have been found.
- **Patience.** At a backlog of 1 s, a handshake under way may keep its address's other dials waiting for 5 s in place of 0.5.
- A cache asks the kernel whether the client has left before it signs.

The limit of 2 s on parking no longer applies to a cache that is behind. The wait of 5 s for dials in the balancer, and the guess at three usual handshakes, are gone.

## Measurements

Single runs on five cores of a virtual machine whose load was 40 to 290, with other programs on the same cores. They were not alternated, so **no row shows what its change gains by itself.**
Our builds were optimized, without link-time optimization, and those before 4b1b7315 logged every eighth address's dials. The three caches shared one core, with RSA keys:

```sh
BALANCERS=5 scripts/compare balanced real-nodes --scale 0.125 --pin caches=0 --pin balancers=1 --pin stores=2 --pin clients=3-4
```

| Build | Nodes | Load | Resume, s | Handshakes a node | Relist, s |
| --- | --- | --- | --- | --- | --- |
| 0.7.0 | 1,000 | 65 | 19.3 | 5.7 | 31.7 |
| 9b532e8e: depth first, and closing by the backlog | 1,000 | 68 | 29.4 | 5.4 | 39.6 |
| 0.7.0 | 600 | 97 | 28.4 | 13.1 | 24.9 |
| b16f132d: patience by the mean time of a reply | 600 | 62; 159 | 25.1; 41.0 | 8.0; 17.1 | 27.2; 48.9 |
| The same, with handshakes at niceness 0 | 600 | 77 | 14.9 | 7.7 | 29.5 |
| 9a5499e5: ten slow addresses are a storm, and the first two handshakes go at once | 1,000 | 65 | 14.2 | 2.9 | 33.5 |
| The same, at niceness 0 | 1,000 | 147 | 22.2 | 3.7 | 33.7 |
| 4b1b7315: dials join the queue before they change threads | 1,000 | 88 | 28.2 | 3.4 | 33.5 |
| 0.7.0, with eight nodes at each address | 1,000 | 43 | 40.9 | 10.2 | 56.8 |
| 9a5499e5, likewise | 1,000 | 146 | 22.3 | 3.8 | 45.8 |
| 9a5499e5, with no header from the balancer | 1,000 | 200 | Not done after 96 | | |

The run of 4b1b7315 lost 7,137 watches within 0.7 s, which is about one cache's share. That was [probably the balancer](bugs/balancer_cuts_overloaded_cache.md). The other finished runs lost none.

With 1,000 client-go nodes and P-256 keys, the clients' two cores were the slow side. They took up to 6 s to go on with a handshake.

| Build | Load | Resume, s | Handshakes a node | Unanswered requests | Failed renewals; writes | Informers that relisted, % |
| --- | --- | --- | --- | --- | --- | --- |
| 0.7.0 | 51 | 13.1 | 12.2 | 203 | 75; 6 | 0 |
| 9b532e8e | 200 | 12.0 | 4.3 | 1,102 | 43; 5 | 0.29 |
| 9a5499e5 | 294 | 28.0 | 6.7 | 3,732 | 145; 40 | 0.5 |
| 4b1b7315, with a new shedder and a new file for HAProxy | 49 | 22.3 | 5.5 | 1,371 | 9; 11 | **3.9**, not traced |
| 0.7.0, with eight nodes at each address | 182 | 30.7 | 8.3 | 5,009 | 146; 95 | 0.5 |

In the run of 9a5499e5, the informers that relisted were on seven connections that their clients had closed before the caches started again.

A model tester ran a cache for 6% of the time, under 120 Go nodes and a balancer that names its clients but numbers nothing. There 4b1b7315 by itself took the watches' p90 from 38 to 51 s down to 6 to 14.

## At full size

`scripts/release-figures CHECKOUT SEED real-pinned stock restarts`, on 32 cores that ran nothing else. The builds took turns, with seeds 1 to 3, each behind its own file for HAProxy.
853fb947 has the first rules for dials, [the shedder's](shedding-in-storms.md) and [the balancer's](silent-caches.md), so no run shows one of them by itself. The host delayed the first run of 1d128150.

| Figure | 1d128150 | 853fb947 |
| --- | --- | --- |
| `real-pinned`: the resume's p99, s | 25.2, 31.7, 24.2 | 13.3, 10.3, 12.7 |
| Its caches' core-seconds | 99, 126, 94 | 52, 40, 50 |
| Its handshakes for a node | 7.4, 9.3, 7.8 | 2.7, 2.4, 2.7 |
| Its write p99, ms | 11.8, 10.2, 8.7 | 17.1, 10.6, 14.3 |
| The relist's p99, s | 29.2, 30.1, 28.6 | 28.1, 22.4, 25.6 |
| Lost watches | 0, 0, 8 | 0, 0, 0 |
| `stock`: p99, s | 13.6, 7.9, 6.6 | 7.4, 8.5, 6.7 |
| Its handshakes for a node | 8.4, 8.9, 8.0 | 5.9, 6.8, 4.8 |
| Its unanswered requests | 6,038, 631, 230 | 1,029, 850, 378 |
| `restarts`: the agents' resume, s | 0.26, 0.26, 0.30 | 0.27, 0.26, 0.31 |
| Their relist, s | 0.72, 0.75, 0.71 | 0.83, 0.73, 0.72 |
| The write p99 in that relist, ms | 28, 26, 26 | 151, 27, 23 |

In a second sitting, 840df0c1 resumed the pinned row in 10.0, 10.8 and 9.7 s, with 2.2 to 2.3 handshakes a node and no lost watch. 853fb947 took 12.2, 13.2 and 10.7 s, with 2.5 to 2.6.
So the later fixes cost nothing there, and meet the goal for handshakes.

With client-go there is no gain in time. The one write p99 of 151 ms is not traced.

## Wrong guesses

- **That a starved balancer passed the dials on slowly.** The log showed a calm port that answered each dial at once, while replies took seconds. [The backlog lay in our own runtime](bugs/unnumbered_dials_are_never_closed.md).
  Two designs treated that symptom. Patience by the mean time of a reply (b16f132d) came too late, since the slow replies had yet to come. Taking ten slow addresses for a storm (ef5f32e1)
  worked, but [held dials at an idle cache](bugs/slow_neighbours_hold_dials.md), and 82fec1b9 removed it.
- **That a crowd could be answered in order until a handshake proved spare.** By then hundreds had gone to a few nodes. 7229b7a4 spreads them whenever the cache is behind, and was not measured by itself.
- **That a search could give up after three times its expected tries among the dials still parked.** In the unit tests' model, that lost 28 of 500 second programs. It now counts all that came.

## What is left

- In the tester's overload, a leader with one dial took 1 to 2 s from an address of its own. At a storming node's address it took 7 s, and 12 to 15 s among eight nodes or with no header. **That can cost it its lease.**
- Whether no more writes fail than in 0.7.0 has not been shown.
- Handshakes get a third as much of a busy core as the threads that serve. With few spare ones left, that may now be the limit.
