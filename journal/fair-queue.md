# One fair queue

**Result.** `FairQueue` in `crates/load` shares one resource by priority, then by kind of caller, then by principal, and charges what a request really cost.
It has only met its model (`crates/load/tests/fair_queue.rs`). No server uses it yet, so [the scheduler](scheduler.md) still stands.

## The problem

The servers have five limiters with three notions of a client. Turns go by connection, so a client with ten connections gets ten shares, and 8,000 add-ons outweigh a controller 8,000 times.
A controller took 11 to 35 s to sync beside 1,600 slow listers, and one runaway writer had 42 to 85% of the others' writes refused.

## The design

Each rule answers one way in which a client can hurt the others.

| A client that | Is met by |
| --- | --- |
| Opens many connections, or runs under thousands of identities | Weighted fair queuing at three levels. 3,000 principals of one kind and one of another each get half |
| Sends requests that cost more than they seem | An estimate is charged at the start, and corrected by `set_cost`. Estimates 200 times too low or 10 times too high still give equal shares |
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
| Keeping a quarter of the seats from each client, as today | It leaves them idle, and two clients still take all |

These were judged by reasoning. One mistake was built: spare seats were offered only to the first principal of each kind. A flood of the controller's own kind soon came first again, could take
no spare seat, and kept the controller waiting for 6.2 s.

## Its cost

`cargo run --release -p tidemark-load --example queue_cost` times one request through arrival, start, correction and departure. It gave 0.6 µs with one waiting principal, 0.8 with 100,
2.1 with 8,000 and 2.7 with 100,000. That is one run, on 32 cores at a load of about 30. At 2.1 µs, a resume of 72,000 watches would add 0.15 core-seconds to the caches' 10. A lock around the queue is not in that figure.

## What the servers must add

- A kind has to come from what authentication proves. If it came from the user agent, a client could make itself any number of kinds.
- Seats for cores should be held for one turn of writing, and not for a whole answer. A large correction moves the virtual time in one leap, and newcomers then wait behind those who were already there.
- An operator's limits on requests and bytes are a separate check before the queue.
