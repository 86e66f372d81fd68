# Missed goals

The figures are in [performance](../docs/performance.md). A cause that says "probably" has no profile behind it.

| Goal | Measured | What is known |
| --- | --- | --- |
| Relisting agents in 0.6 s, and in 2 s with 10 GB | 0.77 s (0.61 in protobuf), and 5.4 s | Not profiled. The 10 GB run kept 22 of the 32 cores busy on average, simulator included |
| Relisting controllers no slower than in 0.1.0 | 4.4 s against 3.6, and 33 s against 21 with 10 GB | A controller waits for the whole copy. Probably the cause is that the copy is now paced to protect writes, which [made it longer on many machines](many-machines.md#large-resume-and-relist-on-50-machines) |
| The stores send no more than in 0.1.0 | 1.42 GB against 0.98 | Probably agents' objects travel twice: once ahead of the copy, and once in it |
| Steady latency no worse than in 0.1.0 | Write to event 6.4 ms against 5.5; a rolling restart 5.2 ms against 3.2 | Not traced. Two sets of runs agree on the first |
| A node's list in 5 ms | 6.3 ms | 0.1.0 missed it too; see below |
| A lone informer within 15% of its decoding | 71% and 96% above | Most of that is [the client's TLS and HTTP/2](stock-clients.md). It is 7% and 11% above a server that only writes a buffer |
| 5,000 nodes in 3 s, five times sooner than without Tidemark | 6.2 and 6.6 s, with no figure for the other side | Clients and servers overload one machine, so neither run is valid. Reviews make little difference. Why 2.5% of the informers listed again was not traced |
| Large: relists, writes and steady latency | See the page | [The caches' hosts are out of processor time](many-machines.md#large-resume-and-relist-on-50-machines) |
| Million | Only parts of it ran | [Feeds and writes share the members' serving threads](many-machines.md#million-rehearsed) |
| 50,000 writes a second with a p99 of 25 ms | Hundreds of milliseconds on many machines | See [the write path](write-path.md) |

## Gaps in the measurements

- A time limit of ours cut off three runs of `compat/bench informers` on the peer, and one on Tidemark. Only the last of the peer's three left figures, for its two
  resumes, and it is the slower of the two runs in the table. So the peer has no figure for a lone controller or a relist, and 1.37 was not run on the quiet machine.
- The host was busy in some runs. The machine's cores waited 246 s and 64 s for it in the peer's two runs, against 1 to 14 s in Tidemark's, which use far less CPU.
  Both that and the three controllers' sharing of one process with the agents may count against the peer.
- The 10 GB workload ran once on each side, and TLS was not measured again.

## What 0.1.0 missed

These notes go with [its figures](figures-of-0.1.0.md). Each row links to its profile, where there is one.

| Goal | Where the time goes | Tried | Next |
| --- | --- | --- | --- |
| A node's list in 5 ms at p99 | The median is 2.4 ms. A quiet list, which sends almost nothing, has a p99 within 1.2 ms of it, so most of the tail is the barrier: a probe, and the wait for writes that it saw. [Timed inside the store](write-path.md#the-tail-of-a-consistent-read), few probes are slow, and snapshots add 1 ms. On an idle Zen 5 machine one phase had a p99 of 1.6 ms | [One round trip](barrier.md), mapping memory ahead, fewer threads in the store, smaller syncs of snapshots | Take the members' snapshots in turn; release a read whose own keys have not changed before the feed has caught up |
| Quiet lists, 10× the peer | 8.9×. Lists now cost no more than gets, whose ratio is 11×; the peer's lists are cheaper than its gets. The simulator shares the cores | Answering tiny lists without admission, which took it from 4.7× | Drive one cache from other machines |
| Steady CPU, 5× below the peer | 4.5×, at 0.15 cores for 300 writes a second. A profile on Zen 5 has 37% in waking and switching threads, about four switches a write, and no function of ours above 2%. The peer took from 0.6 to 2.5 cores in different sittings | [Batching wakes](fan-out.md); four worker threads instead of 32, for 0.097 cores against 0.103 (one run each, not kept) | Decode and apply on one task while the feed is light |
| Controllers with TLS within 1.5× | The machine is out of processor time, as it both encrypts and decrypts 40 GB. [The profile](tls-cost.md) has rustls's copies level with the cipher | Reading ahead, and three sizes of write | Kernel TLS, or encrypting straight from the shared blocks |
| Readers within 2× under a misbehaving fleet, every time | One run of three had 2.1×, on 1,000 reads. Not profiled since [admission](admission.md) | Slowing a flooded lane; threads of their own for large answers | Longer phases first, to tell a tail from chance |
| On 1,000 machines: agents in 3 s, controllers in 8, and 100,000 agents in 5 | [The network, and an uneven spread](many-machines.md#what-1000-machines-showed) | Compressing agents' answers, spreading clients, packed values. 0.1.0 meets all three on 47 to 50 machines | Run it again |

### Slower than before

| What | Cause | Next |
| --- | --- | --- |
| A member killed in a storm is back in 2.5 s, against the baseline's 1.5 | It [replays up to four times as much log](store-restart.md#a-member-killed-during-a-storm-came-back-slower), since snapshots are rarer | Batch the replay's searches |
| One reader's list of all 2 GB takes 1.8 s, and 2.5 s over HTTP/2, against 1.4 and 1.5 before values were packed | A lone reader renders its own blocks, on one core at a time. Unpacking leads its profile at 20%, then waking threads at 15%. Zen 5 takes 1.1 and 1.3 s | Render ahead on other cores while they are idle |
| With no cache, a sync raises the store's write p99 to 83 ms, where etcd's is 37, and it was 61 | Probably the [three threads](write-path.md) that also carry the readers' bytes. Gets from 4,096 clients fell likewise, from 143,000 to 86,000 a second. Not profiled | Move large answers' sockets to other threads |
| With client-go's backoff, the last controller takes 5.6 s against 5.1 | Probably that controllers now [give way to agents](admission.md), whom the backoff spreads over seconds. Not traced | Give way only while agents queue |

### Mistakes in measuring

- The first three peer runs waited without bound for controllers under client-go's backoff, and gave no figures.
  That is why the three-run comparison is at a tenth of Tidewater and not a quarter.
- We blamed 2 ms of a small read's p99 on the simulator's late timers. A read is timed from when its timer fires,
  unless the one before has delayed it, so that was wrong.
- Events seemed 3.8 s late after a leader froze. Delivery is timed from when a write was sent, and those writes sat in
  the frozen member's socket and took effect after the thaw. `event_lag` leaves that out, and is at most 1.0 s.
