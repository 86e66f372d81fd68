# Missed goals

The figures are in [performance](../docs/performance.md). Profiles exist for the restart, memory
([hot-paths](hot-paths.md)) and writes ([write-path](write-path.md)). **The others were not profiled**, and their
causes are guesses.

| Goal | What is known | Tried | Next |
| --- | --- | --- | --- |
| Agents fresh in 1.5 s, every time | One cache alone is ready in 0.6 s, but in a storm the median agent takes 1.26 s. Three refills and twenty controllers share the cores | Compressed refill, clearing pages ahead, batched lookups, JSON on bitmaps: 2.02 to 1.46 s together | Let agents go before controllers; send an index first |
| Cache memory | Allocator size classes, and slack in each of 32 threads | Five settings, in hot-paths | Fewer threads; slabs for values |
| A node's list in 5 ms | The median is 2 ms. The worst run's steady write p99 was doubled too, and a quiet list takes 2.6 ms with a small store, so the tail is probably the store's | [Overlapping progress](barrier.md): no gain | Longer phases; time the probe inside the store |
| Rolling restart in 300 ms, every time | The longest interruptions are about a cache's 0.6 s refill. Probably a starting cache holds clients that a ready one would serve, and p99 depends on whether they exceed 1% | Nothing | Route by `/readyz`, in the simulator too |
| Gets, 10× the peer | 512 clients in a closed loop wait 5 ms each, with the cache on 4 to 5 cores, so the workload bounds our rate. The peer uses 13 to 15 cores for its 23,000 | Nothing | More clients, and a profile |
| Small writes, 2× etcd | Also a closed loop, so bound by latency. Later changes raised 47,000 to 55,000, not beside etcd | In write-path | Compare again, with more writers |
| TLS within 1.5× | Controllers' 40 GB are encrypted and decrypted on the same 32 cores. Blocks are shared, their encryption cannot be | Nothing | gzip for loopback TLS; kernel TLS |
| Misbehaving fleet within 2× | Writes meet it. Readers range from 1.0 to 4.5× over four runs | Slowing a flooded lane (`19e0cbb`) | Threads of their own for the bulk lane |
| Events within 1.5 s of a frozen leader | Reads are back in 1.2 s, as probes are hedged. Writes sent to the frozen member wait for the client's timeout; delivery p99 is 1.8 s later still | Nothing | Trace which feed or write waits |

Two regressions against the baseline are unexplained: a member killed during a storm restarts in 3.0 to 4.3 s
instead of 1.4 to 1.7, and one of three runs had twice the usual steady p99, which no baseline run had.

A mistake: the first three peer runs waited without bound for controllers under client-go's backoff, and gave no
figures. That is why the three-run comparison is at a tenth of Tidewater and not a quarter.

## The frozen leader's late events

In a `failover` run at a tenth of the size, the cache's log shows its feed leaving the frozen member 1.2 s after
the freeze, while delivery p99 was still 3.9 s. Delivery is timed from when a write was sent, and the freeze lasts
4 s. So the late events are probably writes that sat in the frozen member's socket and took effect after the thaw.
We did not trace them one by one.
