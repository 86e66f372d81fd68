# Missed goals

The figures are in [performance](../docs/performance.md). Each row links to its profile, where there is one.

| Goal | Where the time goes | Tried | Next |
| --- | --- | --- | --- |
| A node's list in 5 ms at p99 | The median is 2.4 ms. A quiet list, which sends almost nothing, has a p99 within 1.2 ms of it, so most of the tail is the barrier: a probe, and the wait for writes that it saw. [Timed inside the store](write-path.md#the-tail-of-a-consistent-read), few probes are slow, and snapshots add 1 ms. On an idle Zen 5 machine one phase had a p99 of 1.6 ms | [One round trip](barrier.md), mapping memory ahead, fewer threads in the store, smaller syncs of snapshots | Take the members' snapshots in turn; release a read whose own keys have not changed before the feed has caught up |
| Quiet lists, 10× the peer | 8.9×. Lists now cost no more than gets, whose ratio is 11×; the peer's lists are cheaper than its gets. The simulator shares the cores | Answering tiny lists without admission, which took it from 4.7× | Drive one cache from other machines |
| Steady CPU, 5× below the peer | 4.5×, at 0.15 cores for 300 writes a second. A profile on Zen 5 has 37% in waking and switching threads, about four switches a write, and no function of ours above 2%. The peer took from 0.6 to 2.5 cores in different sittings | [Batching wakes](fan-out.md); four worker threads instead of 32, for 0.097 cores against 0.103 (one run each, not kept) | Decode and apply on one task while the feed is light |
| Controllers with TLS within 1.5× | The machine is out of processor time, as it both encrypts and decrypts 40 GB. [The profile](tls-cost.md) has rustls's copies level with the cipher | Reading ahead, and three sizes of write | Kernel TLS, or encrypting straight from the shared blocks |
| Readers within 2× under a misbehaving fleet, every time | One run of three had 2.1×, on 1,000 reads. Not profiled since [admission](admission.md) | Slowing a flooded lane; threads of their own for large answers | Longer phases first, to tell a tail from chance |
| On 1,000 machines: agents in 3 s, controllers in 8, and 100,000 agents in 5 | [The network, and an uneven spread](many-machines.md#what-1000-machines-showed) | Compressing agents' answers, spreading clients, packed values. Today's servers meet all three on 47 to 50 machines | Run it again |

## Slower than before

| What | Cause | Next |
| --- | --- | --- |
| A member killed in a storm is back in 2.5 s, against the baseline's 1.5 | It [replays up to four times as much log](store-restart.md#a-member-killed-during-a-storm-came-back-slower), since snapshots are rarer | Batch the replay's searches |
| One reader's list of all 2 GB takes 1.8 s, and 2.5 s over HTTP/2, against 1.4 and 1.5 before values were packed | A lone reader renders its own blocks, on one core at a time. Unpacking leads its profile at 20%, then waking threads at 15%. Zen 5 takes 1.1 and 1.3 s | Render ahead on other cores while they are idle |
| With no cache, a sync raises the store's write p99 to 83 ms, where etcd's is 37, and it was 61 | Probably the [three threads](write-path.md) that also carry the readers' bytes. Gets from 4,096 clients fell likewise, from 143,000 to 86,000 a second. Not profiled | Move large answers' sockets to other threads |
| With client-go's backoff, the last controller takes 5.6 s against 5.1 | Probably that controllers now [give way to agents](admission.md), whom the backoff spreads over seconds. Not traced | Give way only while agents queue |

## Mistakes in measuring

- The first three peer runs waited without bound for controllers under client-go's backoff, and gave no figures.
  That is why the three-run comparison is at a tenth of Tidewater and not a quarter.
- We blamed 2 ms of a small read's p99 on the simulator's late timers. A read is timed from when its timer fires,
  unless the one before has delayed it, so that was wrong.
- Events seemed 3.8 s late after a leader froze. Delivery is timed from when a write was sent, and those writes sat in
  the frozen member's socket and took effect after the thaw. `event_lag` leaves that out, and is at most 1.0 s.
