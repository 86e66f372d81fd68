# The figures of 0.1.0

This was the performance page of the first release, so "today" below means that release or a build shortly before it.
The current figures are in [performance](../docs/performance.md).

[One machine](#one-machine) and [many machines](#many-machines). [The simulator's page](../crates/bench/README.md) defines
the workloads and figures.

## One machine

32 virtual cores (AMD EPYC, Zen 3), 125 GB, Linux 6.18, one disk. Servers and simulator share the machine, over
loopback and without TLS. Every run has the simulator's checks on, and none of those below broke a promise.
A figure with a range is the median of three runs, alternating with the other side, on new seeds.
Today is commit `9cf503d`. `scripts/figures GROUP` runs the workloads of each section.

### Tidewater's size

Group `goals`. The baseline is the servers of `d9b89de` under the same simulator.

| | Goal | Today | Baseline | Goal met |
| --- | --- | --- | --- | --- |
| Agents' p99 time to fresh, s | 1.5 | **1.14** (1.07–1.14) | 1.95 (1.79–2.02) | Yes |
| Last controller, s | 5 | **3.29** (3.21–3.52) | 4.78 (4.57–4.80) | Yes |
| With client-go's backoff: agents, s | | 2.70 (2.69–2.71) | 2.70 (2.70–2.71) | |
| With client-go's backoff: controller, s | | 5.61 (5.28–5.69) | 5.10 (4.98–5.25) | |
| Leader killed in the refill: agents, s | 3.5 | 1.11 (1.07–1.19) | 1.84 (1.83–1.87) | Yes |
| Leader killed in the refill: controller, s | 7 | 3.28 (3.18–3.43) | 4.58 (4.44–4.67) | Yes |
| That leader is ready again, s | | 2.5 (2.2–2.6) | 1.5 (1.5–1.7) | |
| Rolling restart, p99 interruption, ms (no relists) | 300 | 3.4 (3.1–3.6) | 39 (37–41) | Yes |
| Consistent list of one node, p99, ms | 5 | 5.6 (4.4–6.0) | 5.2 (4.7–7.1) | **In one run of three** |
| Consistent list of a quiet collection, p99, ms | 5 | 4.8 (3.4–4.9) | 3.6 (3.6–11) | Yes |
| Consistent gets on one cache, 512 clients, thousand/s | 50 | 86 (80–97) | 76 (74–86) | Yes |
| The same, 4,096 clients | 50 | 178 (177–193) | 161 (160–175) | Yes |
| Consistent quiet lists, 4,096 clients, thousand/s | 50 | 163 (157–192) | 92 (91–99) | Yes |
| Write sent to event received, p99, ms | 10 | 6.4 (5.7–9.7) | 5.5 (5.1–9.1) | Yes |
| Agents' delivery p99 while 20 controllers sync, ms | 50 | 17 (13–20) | 24 (17–41) | Yes |
| Deliveries on one cache, million/s (all that was offered) | 1 | 4.0 (4.0–4.2) | 4.0 (4.0–4.2) | Yes |
| Cache memory, GB | about 2.9 | 1.53 (1.53–1.56) | 3.21 | Yes |
| The same, at its peak in the storm | | 1.64 (1.64–1.65) | 3.14 (3.14–3.51) | |
| Cache CPU, steady, cores | 1 | 0.84 (0.84–0.88) | 0.78 (0.75–0.78) | Yes |
| The stores send during the storm, GB | one copy a cache | 0.98 (0.98–1.00) | 6.32 | Yes |

- Memory is below the 2 GB of data because values are [held packed](../docs/storage.md#values-in-memory), and these pods pack
  3.5-fold. Data that does not compress should take as much as in the baseline; that was not measured.
- The simulator's readers used 1.2 cores in steady state, with timers 2 ms late at p99. In the storm they used 5.5 cores
  and were 6 ms late.
- Latency phases last 3 to 6 s, so one stall decides a p99.
- The rolling restart's watches are too young to be [moved for balance](moving-watchers.md). On
  [many machines](#47-to-50-machines) they are not.

### Against kube-apiserver and etcd

The peer is three kube-apiservers 1.34.3 on three etcds 3.7.4, [tuned](peer.md), with protobuf in
etcd and controllers that list rather than stream, which is its better way. Two things count against it: it
must use TLS, and the simulator reads JSON where client-go would read protobuf.

Group `peer`, at a tenth of Tidewater:

| | Tidemark | Peer | Ratio | Goal |
| --- | --- | --- | --- | --- |
| Agents' p99 time to fresh, s | 0.25 (0.24–0.25) | 6.5 (5.7–6.5) | 26× | 20× |
| Last controller, s | 0.46 (0.39–0.57) | 10.3 (9.0–10.6) | 22× | 20× |
| With client-go's backoff: agents, s | 2.68 (2.65–2.68) | 6.0 (6.0–6.8) | 2.3× | |
| With client-go's backoff: controller, s | 2.67 (2.66–2.68) | 9.8 (9.4–9.9) | 3.7× | |
| Leader killed in the refill: agents, s | 0.26 (0.24–0.34) | 7.1 (6.6–7.3) | 27× | |
| Leader killed in the refill: controller, s | 0.46 (0.45–0.56) | 11.5 (10.3–11.9) | 25× | |
| Rolling restart, p99 interruption, ms | 1.4 (1.1–1.7) | 734 (690–892) | | |
| Of those interruptions, ended by a relist, % | 0 | 27 (26–28) | | |
| List of one node, p99, ms | 2.9 (2.8–7.0) | 20 (18–27) | 6.9× | 5× |
| List of a quiet collection, p99, ms | 2.2 (1.8–3.1) | 103 (102–103) | 48× | 5× |
| Gets on one cache, 4,096 clients, thousand/s | 221 (197–240) | 20 (10–20) | 11× | 10× |
| Quiet lists on one cache, 4,096 clients, thousand/s | 228 (190–253) | 26 (24–28) | 8.9× | 10×, **missed** |
| Write to event, p99, ms | 3.1 (3.0–3.3) | 7.5 (6.0–7.8) | 2.4× | 2× |
| Agents' delivery p99 while 20 controllers sync, ms | 12 (9.8–15) | 54 (52–84) | 4.6× | |
| Cache CPU, cores | 0.15 (0.14–0.16) | 0.67 (0.59–0.79) | 4.5× | 5×, **missed** |
| Cache memory, GB; the peer's from `steady` with `GOGC=100` | 0.40 (0.36–0.44) | 3.2 (3.0–3.4) | 7.9× | 5× |

Both sides read most with 4,096 clients. With 512 the ratios are 5.4× for gets and 18× for quiet lists. As tuned for
the other rows, the peer takes 5.0 GB. From earlier sittings:

- **At a quarter of Tidewater** (`tidewater --scale 0.25`, `374b3ca`, one run each) agents took 0.37 s against 51 s, and the
  last controller 1.0 s against 58 s. The peer reached its memory limit of 22 GB a server, so nothing larger was tried.
- With JSON in etcd, the peer's agents take 13.5 s (12.8–16.2) at a tenth, and its last controller 16.6 s (15.4–28.7).
- `broadcast`, 8,000 watchers, a million deliveries a second offered: the peer made 183,000 (163,000–206,000) and
  fell over 10 s behind. Tidemark makes them all with a p99 of 44 ms (43–44), over 5× as many.

### The store against etcd

Group `etcd`, with closed-loop phases of 3 s.

| Durable writes, thousand/s | Tidemark | p99, ms | etcd | p99, ms | Ratio (goal 2×) |
| --- | --- | --- | --- | --- | --- |
| 300 B, 64 writers | 29.2 (29.1–31.9) | 4 | 12.7 (12.6–13.3) | 10 | 2.3× |
| 300 B, 256 writers | 69.7 (64.7–77.4) | 7–8 | 28.8 (27.8–28.8) | 20 | 2.4× |
| 5 KB, 64 writers | 21.8 (21.7–22.1) | 6 | 8.8 (8.5–9.2) | 21–22 | 2.5× |
| 5 KB, 256 writers | 48.2 (43.1–48.5) | 10–12 | 16.7 (16.0–16.9) | 44 | 2.9× |

The 5 KB rows have 50,000 pods. With 2 GB live, 256 writers make 35,000 a second. At a steady 15,000 a second, p99 is
3.9 ms at 300 B and 10.7 ms at 5 KB (goal 25 ms). Those are one run each, in group `faults`.

With no cache, 160 agents and 20 controllers each read all of 40 MB, since etcd has no selectors:

| | Tidemark | etcd |
| --- | --- | --- |
| Agents' p99 time to fresh, s | 1.07 (1.02–1.07) | 1.56 (1.54–1.62) |
| Write p99 meanwhile, ms | 83 (80–99) | **37** (29–46) |
| Largest member, GB | 0.35 (0.32–0.41) | 0.89 (0.88–0.89) |
| Get, p99, ms | 2.6 (2.5–2.7) | 4.2 (4.1–4.7) |
| Gets on three members, 512 clients, thousand/s | 87 (85–87) | 57 (56–60) |

### Faults

At full size. The first two rows are group `strain`, and the others one run each of `faults`.

| Workload | Measured | Goal |
| --- | --- | --- |
| `tidewater --tls` | Agents 1.58 s (1.56–1.65), 1.4× the plain figure. Last controller 5.99 s (5.84–6.27), 1.8× | 1.5×, **missed** for controllers |
| `misbehaving` | p99 against the same run's normal: writes 1.2 to 1.3×, deliveries 1.2 to 1.3×, reads 1.0, 1.4 and 2.1× (at worst 12 ms) | 2×, **missed** for reads in one run |
| `lag` | After 2 s and 20 s frozen, caught up in 0.13 s and 1.13 s: 17 and 19 times the write rate | 10 times |
| `slow-watchers` | Agents' p99 from 6.0 to 6.3 ms. Stalled readers dropped within 39 s, the slow one kept. 2.0 GB at peak | Within a minute |
| `failover`, leader killed | No write for 0.10 s, slowest read 0.18 s, no watch interrupted. A restarted follower is ready in 1.5 s | 1.5 s |
| `failover`, leader frozen for 4 s | No write for 0.89 s, slowest read 0.98 s, no event over 0.98 s behind its commit, no watch interrupted | 1.5 s |

Writes that were sent to the frozen member wait for their client's timeout or for the thaw. That phase's write p99 was
therefore 2.1 s, and its p99 from sending to the event 3.8 s.

### Wider

One run each, in group `wide`. Rows marked † are of `374b3ca`, before values were packed and the feed
[compressed](feed.md).

| Change to `tidewater` | Agents' p99, s | Last controller, s | Steady delivery p99, ms | Cores a cache | GB a cache, at peak |
| --- | --- | --- | --- | --- | --- |
| A tenth of everything | 0.24 | 0.40 | 3.5 | 0.17 | 0.52 |
| The same, with objects of 50 KB | 1.02 | 3.16 | 7.9 | 0.24 | 1.7 |
| Pods of 2.7 KB, on two caches | 0.56 | 1.81 | 4.1 | 1.11 | 1.1 |
| The same, with 4 million of them | 4.02 | 15.5 | 3.9 | 1.14 | 5.8 |
| 400,000 objects of 400 B (`many-objects`) | 0.24 | 0.51 | 2.1 | 0.92 | 0.75 |
| The same, with 4 million | 1.63 | 4.34 | 2.5 | 0.99 | 3.8 |
| 200 more collections (`collections`) | 1.31 | 3.71 | 8.4 | 1.05 | 1.7 |
| Ten watches an agent (`ten-watches`) | 1.64 | 4.16 | 9.7 | 1.37 | 1.8 |
| 1,100 label selectors (`selectors`) | 1.56 | 3.83 | 5.2 | 1.08 | 1.7 |
| 2 million objects of 5 KB † | 6.97 | 17.7 | 6.0 | 1.17 | 14.2 |
| 100,000 agents, on six caches † | 2.95 | 5.60 | 5.2 | 0.85 | 3.8 |
| 15,000 writes a second, no restart † | | | 25 | 1.78 | 3.6 |
| 30,000 writes a second, no restart † | | | 285 | 2.52 | 4.3 |

Ten times the objects, or their size, takes four to nine times as long, and three to five times the memory.

### Other paths

One run of `paths` at peak writes, in group `faults`.

| Consistent read | p50, ms | p99, ms |
| --- | --- | --- |
| Get; the same over etcd v3 | 1.4; 1.7 | 5.2; 5.1 |
| One node's pods; the same over HTTP/2 | 2.2; 2.3 | 6.2; 5.4 |
| One namespace | 12 | 22 |
| Label equality | 4.8 | 9.2 |
| Label selector with no equality (scans 400,000 pods) | 63 | 82 |
| One node, exactly 3,000 revisions back; 150,000 back | 11; 17 | 24; 27 |
| All 2 GB; the same over HTTP/2 | 1,820; 2,480 | 1,990; 2,570 |
| All 2 GB in pages of 500 | 2,470 | 2,480 |
| Nearly all, by `!=` on a label | 1,950 | 2,080 |
| A watch of everything, from 150,000 revisions back to now | 1,080 | 1,190 |

[The journal](missed-goals.md) has what is known of each missed goal.

## Many machines

Virtual machines, mostly AMD EPYC. Stores, caches and the coordinator have 8 cores and 32 GB. Each
controller has a one-core machine. Every machine runs one role ([how](../crates/bench/README.md#many-machines)), clients
accept gzip, and faults are made from outside. Every answer was checked, and no promise was broken.

Traffic goes through tunnels that use the machines' own cores. Speeds vary from run to run, and processors by
up to a factor of two.

### 47 to 50 machines

The agents are on 20 two-core machines. The workload is `tidewater --set clients.gzip=true`, with phases of fixed
length, under `--observe`. Today is `1b9f55b`, and the baseline is the servers of `d9b89de` under the same simulator.

| Links, measured once in the same sitting | MB/s | The least time that this allows |
| --- | --- | --- |
| One connection, store to cache | 84, 320, 338 | |
| Into each of three caches, on 12 connections | 680 to 840 | A refill: 0.5 s, or 2.9 s as plain bytes |
| Out of one cache to twenty machines | 1,620 | |
| Into each of twenty controllers at once | 54 to 251 | The slowest's list: about 4.3 s, or 37 s as plain bytes |

8,000 agents on three caches. Three runs each, alternating:

| | Goal | Today | Baseline |
| --- | --- | --- | --- |
| All caches killed at peak: agents' p99 time to fresh, s | 3 | **1.13, 1.47, 1.20** | 1.67, 1.44, 1.33 |
| Agents' median, s | | 0.86, 1.07, 0.98 | 1.05, 1.02, 0.93 |
| Last controller, s | 8 | **6.50, 5.83, 5.14** | 6.47, 6.36, 6.08 |
| Slowest cache's refill, s | | 0.68, 0.93, 0.73 | 0.96, 0.73, 0.61 |
| A cache's peak memory, GB | | 1.7 | 3.5 |
| One cache restarted every 7 s: interruption p99, ms (no relists) | 300 | **35, 40, 68** | 227, 234, 233 |
| The longest interruption, ms | | 760, 695, 699 | 285, 289, 289 |
| Steady: write to event p99, ms | | 7.5, 6.6, 12 | 12, 15, 47 |
| Steady: cores of the busiest cache; member | | 0.5; 1.0 | 0.4; 1.0 |

Both meet the goals, and their storms overlap: across these links today's gains are memory and the rolling
restart's p99. Its longest interruption is worse, as a few watchers still wait for a starting cache.

100,000 agents on twelve caches, two on each of six machines. Two runs, each with three restarts of all caches:

| | Goal | First run | Second run |
| --- | --- | --- | --- |
| Agents' p99 time to fresh, s | 5 | **2.68, 2.51, 2.67** | **2.87, 2.54, 3.02** |
| Agents' median, s | | 1.6 to 1.7 | 1.6 to 1.7 |
| Slowest agent, s | | 3.3 to 3.8 | 3.9 to 4.7 |
| Last controller, s | | 6.8, 8.4, 8.6 | 8.3, 7.7, 8.7 |

In steady state the write to event p99 was 11 ms, on 0.4 cores and 1.8 GB a cache. Read from the host during the
first sync and steady state, no machine was above 47% of its cores or 13% of its memory, tunnels included.

Older servers, on other machines of the same shape:

- **Leave room for connections.** With 100,000 agents on six caches, each at 85% of its file descriptors, p99 was
  4.8 to 9.7 s (`7d68a1e`, `c503a6a`). Caches filled up in three runs of four, two of which have no verdict.
- A cache with 91% of the clients was frozen for 12.5 s while the store kept 5 s of history (`c503a6a`). It filled
  again, and nobody relisted. After the thaw, agents resumed with a p99 of 65 ms and the slowest controller in 3.7 s.
- At a tenth of Tidewater (`418ff57` with the change of `e98f0f1`), agents took 0.59, 0.28 and 0.28 s against the peer's 6.80
  and 7.98, and the last controller 1.10, 0.69 and 0.72 s against 10.8 and 10.0. That is at least 11 and 9 times the peer's speed
  (goal 5). At full size the peer would not fit these machines.
- At full size without gzip, the controllers' first sync took 48 s, against 5 s with it.
- With 2 million objects, 15,000 writes a second and 50,000 agents on three caches (`observe-wide`, `a8a80f3`, one
  run), a refill took 2.9 s, agents' p99 6.0 s and the last controller 26 s. Caches peaked at 20 GB. Agents' delivery
  p99 in steady state was 625 ms.

### 1,000 machines

These figures are of older servers and an older simulator; today's have not run at this size.
Three stores, twelve caches, one coordinator and 984 one-core machines, in one sitting. The first table is one
run of `observe` on three caches at `0825c27`: 50,051 answers and 16.8 million events checked.

| Phase | Result |
| --- | --- |
| Steady | Write to event p99 17.5 ms. A node's list p99 27 ms |
| All caches killed | Agents' p99 4.9 s, last controller 12.6 s |
| Rolling restart | Interruption p99 1.0 s, no relist |
| The leader loses power | No write for 0.9 s, slowest read 0.92 s, no watch interrupted |
| One cache cut off for 14 s | Its 2,466 agents resumed elsewhere, with no relist. Their events were up to 12 s late |
| One cache with a 2 s round trip for 7 s | Slowest read 4.1 s, with refusals |
| 1,000 stalled readers, 5 s of history | Dropped within 39 s. The lagging cache was still behind when compaction began and had to fill again, so its watchers, **99.7% of the agents, relisted** |

Then one run each with `418ff57` plus the change of `e98f0f1`, which also compress agents' answers, and 400,000 objects:

| All caches killed | Goal | Agents' p99, s | Median, s | Last controller, s |
| --- | --- | --- | --- | --- |
| 8,000 agents, three caches | 3 and 8, **missed** | 3.14 | 2.62 | 9.66 |
| 100,000 agents, twelve caches | 5, **missed** | 7.39 | 3.88 | 13.8 |

With 100,000 agents in steady state, write to event p99 was 11.6 ms.

| Server, 8,000 agents, steady | Cores, by its own metrics | Peak GB, the same | CPU and memory of its machine, from the host |
| --- | --- | --- | --- |
| Stores | 0.8, 0.9, 1.2 | 3.4 each | At most 32% and 11% |
| Caches | 0.5 each | 3.8 each | At most 31% and 14% |

The host's figures include the tunnels. They were read once, and only for the busiest machines. With 100,000 agents a cache
used at most 0.47 cores and 3.8 GB. [The journal](many-machines.md) has the causes of the misses, as far as
they are known.
