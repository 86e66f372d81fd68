# One fair queue

**Result.** `FairQueue` in `crates/load` shares one resource by priority, then by kind of caller, then by principal, and charges what a request really cost.
Every server now uses it, through `net::Queue` and the scheduler's turns, in place of five limiters (fd6d57a8). It stands, and supersedes the places, the order of turns and the one core for floods in [scheduler](scheduler.md).

| | 3f3ded34 | Now |
| --- | --- | --- |
| A controller's sync beside 1,600 slow listers; 50 ms alone | 11 to 35 s | 41, 81 and 112 ms |
| Controllers' events beside 1,500 connections that scan | Median 1 to 5 s | p99 11 to 20 ms, and 13 to 34 through an edge (four runs) |
| The same beside first pages through an edge | Not measured | p99 30 ms with seven cores of its own (one run). 75, 91 and 111 ms while three other floods shared its 16 cores |
| Others' writes refused beside a runaway writer | 42 to 85% | None in four runs at the members, nor in three through a cache. Their median rose from 3 ms to between 120 and 230 |
| `nodes-flooded`: time to fresh with the flood, over that without | Not measured | Nodes 0.86 to 1.07, controllers 0.65 to 1.10 |
| The same: p99 of an administrator's get; of a page of 500 pods | Not measured | 66 and 97 ms; 135 and 195 ms |

All ran on 16 cleared cores of a machine whose other 16 were overloaded, built without LTO. `nodes-flooded` ran twice at a fifth of its size, with six cores for the three caches.
The administrator's figures are from the flood between the restarts. Through a restart, which begins with 2 s of outage, its p99 was 1.8 to 3.3 s with the flood and 2.1 to 3.0 without.

## The problem

The servers had five limiters with three notions of a client. Turns went by connection, so a client with ten connections got ten shares, and 8,000 add-ons outweighed a controller 8,000 times.
A controller took 11 to 35 s to sync beside 1,600 slow listers, and one runaway writer had 42 to 85% of the others' writes refused.

## The design

Each rule answers one way in which a client can hurt the others.

| A client that | Is met by |
| --- | --- |
| Opens many connections, or runs under thousands of identities | Weighted fair queuing at three levels. 3,000 principals of one kind and one of another each get half |
| Sends requests that cost more than they seem | An estimate is charged at the start, and corrected at the end. Estimates 200 times too low or 10 times too high still give equal shares |
| Sends one costly request at a time | Its debt outlasts the moment in which it is idle, until the others have had as much |
| Takes a new identity for each request | Virtual time advances with every charge, so older principals come due and paid debts are forgotten |
| Holds its seats for long | Spare seats, which go only to those who hold few. With 64 beside 512, a controller's longest wait fell from over 5 s to none |
| Fills the queue | A request's own kind and principal count again towards the limit. One kind gets half of what is left, and one principal a third |
| Keeps that up | Once its kind's queue has stood for a whole timeout, a request that would time out is refused at once. `Retry-After` is spread over the expected wait |

Within a kind, principals queue by where their next request would end. So a node's small read passes a burst of full lists that came under the same kind.

## Options

| Option | Why not |
| --- | --- |
| Strict priorities | A flood at the top would stop everything else. With a large weight, a heartbeat still waits for only one seat |
| Shuffle sharding, as in kube-apiserver | It bounds memory by a fixed number of queues, but 8,000 identities then fill all of them. Here memory follows the requests, and the debts that are not yet paid |
| Deficit round robin | It takes constant time, but a new client waits for a whole round of 8,000 |
| Dropping from the longest queue | It needs a second order of all flows. Refusing on arrival needs three counters |
| Refusing by the expected wait from the start | A restarted cache serves nothing for a moment, and would then refuse the very storm that it is there for |
| Only a cap for each client | Two clients still take all. The old caps stay beside the spare seats where seats are memory or calls to kube-apiserver, since an idle one wastes nothing there |

These were judged by reasoning. One mistake was built: spare seats were offered only to the first principal of each kind. A flood of the controller's own kind soon came first again, could take
no spare seat, and kept the controller waiting for 6.2 s.

## What a flow is

| Question | Choice | Why not otherwise |
| --- | --- | --- |
| The kind | The groups, and the name up to its last colon | A client chooses its user agent. By name alone, 8,000 certificates would be 8,000 kinds. By groups alone, all readers of a cache on its own would be one |
| Without TLS | The address is the kind, and the connection the principal | Behind a balancer all have one address, and would share one client's caps |
| A token before its review | The namespace that it claims, at a level of its own | As one kind, a namespace that kube-apiserver holds back would stop every token's review |
| Who may name another's flow | Members, administrators, and servers' certificates with the right to secrets | That right alone is also an ordinary controller's |
| The default priority | Wide lists are low, one lease is urgent, and the rest is normal | In the trial, controllers and listers have the same groups and even the same names. Only what they ask for differs |

## What each further change gained

Each is one run before and one after, unless the table above has more.

| Change | By itself |
| --- | --- |
| An answer that grows takes no spare seats (within fd6d57a8) | The controller beside slow listers: 1.8 and 2.7 s to 41 ms |
| An edge's lists have their own connections and threads (d5c9bc38) | Events beside pages: 132 to 91 ms, which is little more than the spread of later runs |
| A shared block is made in the turn of the first flow that waits for it (1ef5a274) | Controllers' flooded relist went from 1.8 to 1.05 times the plain one. The second run had one cache in place of three, so this is not isolated |
| A step ends by waking itself (6c2ea3dc) | The administrator's page: 1,204 to 235 ms. tokio's `yield_now` waits for 61 other tasks, and under a flood each is a turn |
| A connection opens no more streams while 64 wait for their first turn (1ff64609) | `unanswered_streams_take_gigabytes`: 1,362 to 181 MiB. It took 146 before the queue, which had brought that bug back |

The first `nodes-flooded` showed a controller's resume at 119 s. The add-on's readers were inflating and parsing on the controllers' own threads in the simulator.
They now discard what they get, and have workers of their own.

## Floods of watches

[A model tester's floods](earlier-checks.md#floods-that-someone-else-wrote) showed the price of the default priorities. A controller that lists in pages is low, and a flood of watches was normal, so the flood had 32 times its share.
A wide watch is now low too, if its connection is beyond its allowance and has opened one of the same collection within 750 ms. Stock clients wait longer than that before they try again.

| The slowest sync in 40 pages, s; 0.19 alone | Resumes with selectors | Plain resumes | A leak of 16 s |
| --- | --- | --- | --- |
| d8582f5c | 3.1 | 1.3, on an earlier build | 3.9 |
| Such watches are low | 0.26 | 0.20 | 7.1 |
| And a turn wakes only the streams of its priority (chosen) | | | 0.81, 0.87 |
| And at most 128 of those (removed) | | | 0.63, 0.73, 0.60 |

The cache had three cleared cores, and each figure is one run. In the second row, a connection's first watches were still normal, and each of their turns polled its 1,500 low ones for nothing.
The last row gains a fifth, which was not worth a second rule for who is woken.

A smaller gap between low and normal would have given a flood of lists a fifth of a restart. Making every wide watch of a busy connection low would have hit a controller that opens hundreds at its start. Neither was built.

**One shape still misses the goal of 1 s.** Beside 10,000 loops of gets, that sync took 1.1 s at the median and 1.8 at worst, and a streamed one 0.4. Gets are normal, as heartbeats and administrators need them to be.

## Its cost

In a profile of `nodes` with TLS at a quarter of its size, through a sync, a resume and a relist (f05b326f), the queue, the turns, the meters, contended locks and every reading of the clock had 468 of the 33,373 busy samples on the caches' cores: 1.4%.
That leaves out their allocations, and includes the clock readings that were there before. The builds were not timed against each other.
The clients were on loopback, where a crowd's writes take no turn. Across a network each takes one, and that cost is unmeasured.

Small reads stay off the queue's lock unless their connection has asked for much and the threads are behind (`net/src/scheduler/busy.rs`). A turn for every read was not built: by
`cargo run --release -p tidemark-load --example queue_cost` the first version took 0.6 to 2.7 µs, under a lock that all threads share.

## What it does not do

- A client of the same kind and priority as a flood waits with it. So does a controller that lists without streaming, beside listers with the same groups and no colon in their names.
- The etcd port queues neither its watches' events nor reads of up to 32 keys and 32 KiB.
- Turns on the link for small answers and crowds are a connection's, so an edge's clients share them. Those that take a core go by flow.

## At full size

`nodes-flooded` ran once on d8582f5c, with 8,000 nodes: 12 cores for the caches, 4 for the stores and 16 for the clients. It was valid, lost no watch, and met the goals.

| | Alone | Flooded |
| --- | --- | --- |
| Resume: whole nodes; the last controller, s | 1.80; 1.92 | 2.06; 2.14 |
| Relist: the same | 7.4; 8.9 | 7.8; 12.3 |
| Events; an administrator's get; its list, p99, ms | | 62; 72; 390 |
