# No handshake for a dial that nobody waits for

**Result.** A cache closes most spare dials with no handshake. **4,000 real nodes resume in 2.7 s, and 8,000 in 6.1 s.** The first is 0.24 of 0.5.0's time with 32 threads in each of its HAProxies, which meets the goal of 0.25.
With two threads for both, an earlier build took 0.28. **The [other goals](#the-last-measurements) are missed:** 0.32 of the caches' processor time (0.25), 3.6 handshakes a node (3.5, met at full size), 0.56 of the relist's time (0.5),
and 2.3 times as long a resume at full size as at half (2.2).
The first version gained only a sixth, for [three reasons](#why-it-first-gained-so-little) that lay outside its rule.

It supersedes the order of [handshakes](handshakes.md), and the two backends of [the balancer's file](balancer.md). [Dials under overload](dials-under-overload.md) has since replaced its order and its limits.

## The problem

When its connection breaks, every watch of a Go program dials, and all go over the first connection that is ready. A node made 14 to 16 handshakes and needed two.
[The first profile](yardstick.md#the-first-profiles) showed a second cost, which was larger: HAProxy's search for local ports.

## The rule

A connection's first requests say how many of its address's dials were that program's. So a cache answers an address's dials one at a time, until requests equal dials. The rest are then spare.
Go ignores a failed dial that nobody waits for, but fails a request that does wait. Each guard below stops one way to close the wrong dial.

| Case | Guard |
| --- | --- |
| A balancer hides the source or hashes by flow, so the cache has only some of the dials | Only the balancer knows them all. Its header says `dial NUMBER LATEST OPEN`, and without that nothing is closed |
| A client dials once for several requests, as gRPC does | The address must first have thrown away a finished handshake. That makes three the floor for two programs |
| A client of another language shares the address | The same evidence is needed for each length of hello |
| A false header | An address is the pair of the sender and the name. Senders take turns first: a model reviewer found that one could otherwise take a turn for each name |
| A request that made no dial, or dials that HAProxy has yet to accept, make the count match | None, so this remains. It needs a storm, and the address's next dials are all answered |

A prototype knew Go by its hello. We go by behaviour, which stays right if client-go learns to dial once.

Without numbers the count still orders the handshakes, and a free thread always takes a dial. No deadline adds work any more: the old queue let a dial go out of turn after a second, which [fed the storm](bugs/handshakes_delay_watches.md).

## The balancer's file

| Need | Before | Now |
| --- | --- | --- |
| A node's dials stay together, and a shed node lands elsewhere | `leastconn` with a stick table and a delay; a consistent hash in an outage | Each burst of an address draws one random number, which is hashed by the caches' weights |
| Starting caches serve, and dials wait in an outage | Two backends and three helper sections | One section whose backups are the caches that listen, and one helper |
| Local ports do not run out | Nothing | `maxconn` for each cache. Its queue is ordered by address |

HAProxy waits a second before it retries under a hash, where `leastconn` retried at once. One refusal now marks a cache down, so few clients pay that.
The benchmarks run several HAProxies on one address, for their open files. They stand for one, so `scripts/haproxy-config` divides `maxconn` among them.

## The first measurements

`BALANCERS=19 scripts/profile scripts/compare balanced real-nodes`, unpinned, on 32 cores (AMD EPYC, virtual, where RSA costs 0.8 ms) that ran nothing else.
The first table has three alternating runs at `--scale 0.5`, without `perf`, and each build with its own file. All were valid, and lost no watch.

| Median (range) | 3f3ded34 | b1c402bb | Ratio | Goal |
| --- | --- | --- | --- | --- |
| Resume: whole nodes' p99, s | 11.2 (10.9 to 11.5) | 9.5 (9.3 to 9.5) | 0.85 | 0.25 |
| The caches' core-seconds | 119 (114 to 123) | 90 (86 to 90) | 0.75 | 0.25 |
| Handshakes a node | 14.7 (13.6 to 14.8) | 7.8 (7.1 to 9.1) | | 3.5 |
| Relist: whole nodes' p99, s | 13.9 (13.8 to 15.2) | 14.3 (14.2 to 14.4) | 1.03 | 0.5 |
| Relist: a node's pods, s | 10.7 (10.6 to 11.2) | 13.3 (13.1 to 14.1) | **1.24** | |
| No fault: the caches' cores; events' p99, ms | 4.9 (4.8 to 4.9); 12 (12 to 16) | 6.0 (4.9 to 6.9); 18 (17 to 24) | **1.23; 1.4** | |

b1c402bb also has the fair queue, the shedder and packed records. The last row was not profiled. Spare dials that are still being answered after the first sync, or the unpacking of new values, may cause it.

Each row of the second table is one run of an earlier build that was not kept.

| Resume | Scale | Threads of each HAProxy | p99, s | Handshakes a node | Core-seconds: caches; balancers |
| --- | --- | --- | --- | --- | --- |
| Counting alone | 0.5 | 32 | 15.8 | 6.9 | 97; 265 |
| | 0.5 | 2 | 9.7 | 13.1 | 102; 90 |
| | 1 | 2 | The whole run had not ended after 170 s | | |
| With `maxconn`, queued by the random number | 0.5 | 32 | 12.8 | 6.2 | 107; 110 |
| | 0.5 | 2 | 7.7 | 11.1 | 86; 46 |
| | 1 | 2 | 9.8 | 4.3 | 105; 53 |

## Wrong guesses

- **That closing spare dials would free ports soon enough.** HAProxy passes dials on faster than a cache settles them, and 69% of its time went to the search. Counting alone was slower than doing nothing.
- **That a limit on waiting is harmless.** Two seconds after an address's first handshake, all its dials were answered. In a storm of more than two seconds that was most addresses.
- **That the random number could order the queue.** A node's second program often draws another, and its dials then came seconds after the first's.
- **That HAProxy's numbers show the order of dialling.** Its threads shuffle them, so 40% of the nodes needed more than four handshakes on a starved machine. The client's source ports keep the order.

## Why it first gained so little

A profile could not say why handshakes were made. A log of each dial for every sixteenth address did, beside HAProxy's log. These are single runs of 2,000 nodes on 16 cores, each with the changes above it.

| Cause | Change | p99, s | Handshakes a node |
| --- | --- | --- | --- |
| | | 5.2 | 13.9 |
| The benchmark's HAProxies each had a thread for every core, and spun on locks whose holders were not running | They share one thread for each core, as the one HAProxy that they stand for would | 3.5 | 7.5 |
| A killed cache listened for up to a second more, since Linux closes descriptors from the highest down. Three quarters of the dials were reset there, and came again a second later | Listening sockets take the highest descriptors | | |
| Such a repeated dial drew another cache, which split half of the nodes | An address draws again only after 3 s without a dial | 3.75, or 2.26 without [huge pages](gathering-crowds.md#huge-pages) | 4.4, or 3.7 |

A request that came up to 2 s after a connection's first was counted as having dialled. It must now come within 100 ms of the first ([500 for a read](#stock-nodes)), or of the client's acknowledgement of our settings.
We expected fewer handshakes in a relist, and saw no change. It stays because it leaves less time for a match by chance.

Three alternating runs at `--scale 0.5`, on 32 cores that ran nothing else. Both builds had two threads in each HAProxy, and their own files. The first sync lasted 14 s, so that its spare dials were over
before the phase with no fault. They had caused the worse last row above. All were valid, and lost no watch.

| Median (range) | 3f3ded34 | ff8c22bc | Ratio | Goal |
| --- | --- | --- | --- | --- |
| Resume: whole nodes' p99, s | 9.9 (9.4 to 12.6) | 2.79 (2.64 to 2.87) | 0.28 | 0.25 |
| The caches' core-seconds | 131 (131 to 149) | 39 (39 to 40) | 0.30 | 0.25 |
| The balancers' core-seconds | 96 (84 to 138) | 19 (18 to 20) | 0.20 | |
| Handshakes a node | 19.5 (18.4 to 20.5) | 3.54 (3.53 to 3.94) | | 3.5 |
| Relist: whole nodes' p99, s | 13.5 (12.3 to 14.6) | 8.7 (8.0 to 8.9) | 0.64 | 0.5 |
| No fault: the caches' cores; events' p99, ms | 4.1; 7.7 | 4.3; 6.7 | 1.06; 0.88 | |

## The last measurements

Three alternating runs on 32 idle cores, after [the changes for gathering crowds](gathering-crowds.md). All were valid, and no promise was broken. Half size (4,000 nodes) adds `--scale 0.5`.

```sh
BALANCERS=19 scripts/compare balanced real-nodes --set phase.sync.seconds=14 \
    --set phase.steady.seconds=6 --set phase.resume.seconds=8 --set phase.settle.seconds=3
```

3f3ded34 ran with its own file and **32 threads in each HAProxy,** and 4054d037 with two. So these ratios include that change to the benchmark. The table above gave both builds two.

| Each run; ratios of medians | 3f3ded34, half size | 4054d037, half size | Ratio | Goal | 4054d037, full size |
| --- | --- | --- | --- | --- | --- |
| Resume: whole nodes' p99, s | 11.0, 11.2, 10.6 | 2.95, 2.67, 2.46 | 0.24 | 0.25 | 6.07, 6.20, 6.07 |
| The caches' core-seconds | 123, 117, 126 | 41.4, 39.4, 38.6 | **0.32** | 0.25 | 74, 76, 74 |
| Handshakes a node | 14.9, 14.6, 17.3 | **3.73, 3.52, 3.60** | | 3.5 | 3.41, 3.48, 3.39 |
| Relist: whole nodes' p99, s | 14.9, 15.3, 14.6 | 8.13, 8.77, 8.29 | **0.56** | 0.5 | 21.8, 22.2, 23.7 |
| No fault: the caches' cores | 4.87, 4.94, 4.99 | 4.62, 4.55, 4.43 | 0.92 | | 7.0, 7.1, 7.2 |
| No fault: events' p99, ms | 12.6, 15.3, 11.0 | 7.8, 9.0, 8.7 | 0.69 | | 32, 35, 36 |
| Lost watches | 0, 0, 195 | 0, 0, 0 | | | 0, 4 (not traced), 0 |

At full size a resume takes **2.27 times** as long as at half size, where the goal was 2.2. A relist takes 2.7 times as long.

## Stock nodes

5,000 client-go nodes made 8.2 to 8.9 handshakes each on 127cee9d. The log of dials, with 2,500 nodes on 16 cores, showed two causes.

| Change | Handshakes a node |
| --- | --- |
| | 9.6 (one run) |
| A connection's reads count for 500 ms, and a heartbeat counts even if it is over before the last watch comes (08782bcb) | 7.9 and 9.8. In the sampled worker, 4% of the nodes got all their handshakes, where 14% had |
| And [huge pages](gathering-crowds.md#huge-pages) from the start | 4.1 and 3.8 |

Each of a node's three handshakes waits behind one of every other node. If three such rounds take over 2 s, the limit on parking answers all the rest, which makes the rounds longer still.
**That cliff remains** for a cache with more nodes than its cores can greet in that time. The limit is what bounds another program's wait at a shared address, so we left it.

## What is left

- In a relist each watch first waits out its own backoff, so the two programs' dials are shuffled. Finding one of kube-proxy's 4 among 21 then takes 4.4 tries on average. After 2 s all the rest are answered, which makes 8 in all.
- A program that starts its watches one by one makes more requests than dials. All of its node's dials are then answered, after those of the others.
- The first 256 dials at each cache are all answered, since they are no storm yet.

## Not built

- Holding spare dials in HAProxy until the cache says that they are spare. It would save their way to the cache, but takes Lua or an SPOE agent.
- A range of source ports that HAProxy manages itself. It needs no search, but takes those ports from every other program on the machine.

## The rules in 0.6.0

Go sends all its requests over the first connection that is ready, so its other dials are *spare*. A busy cache gives the addresses turns at the TLS handshake, and
answers dials that are probably spare last. It closes them with no handshake if all of this holds:

- The cache has had 256 dials within a second.
- The balancer has numbered the address's dials in a header of the proxy protocol, as `haproxy.cfg` does.
- The address's new connections have brought exactly as many requests as it has dials.
- A client of that address with a TLS hello of the same length has just thrown a finished connection away.

A client that shares its address can wait about 2 s for that to be settled. The count can match by chance, if a Go program makes a further request just as it gets its connection, or the balancer is late in accepting dials. Another Go program
at that address then loses a dial: client-go repeats a read after a second, and a write fails unsent. Nothing more is closed for that address for 10 s.
