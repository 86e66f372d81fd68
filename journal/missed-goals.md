# Goals, met and missed

## 0.6.0

[Its figures](figures-of-0.6.0.md) list every goal. Those for sick machines, floods, history, a member's start and heartbeats were met. Most for the time of a restart, and both for the cost of writes, were missed.
[Some figures are worse](figures-of-0.6.0.md#worse-than-050) than 0.5.0's.

## Earlier releases

The figures and their method are in [performance](figures-of-0.5.0.md). Times are p99 unless they are of controllers, where they are the slowest one's.
A goal is met if the median meets it. A cause that says "probably" has no profile behind it.

Figures marked † are from a second and faster machine. Goals between machines have one run each, not the two that were planned, and none of 0.2.0 beside them.

## 0.4.0

The sections below this one are of 0.3.0 and earlier. [The manual of 0.5.0](figures-of-0.5.0.md#8000-simulated-nodes) has each run of `a313cb3` against `c3b6403`, and
[own-http2](own-http2.md) has the cost of each unit of work beside its floor. All goals for those units were missed.

| Median, as a share of 0.3.0's | Nodes | Agents |
| --- | --- | --- |
| Resume, p99 | 0.95 | 0.90 |
| The caches' CPU in the resume | 0.70 | 0.52 |
| Relist, p99 | 0.81 | 0.81 |
| Relist of controllers | 0.68 | 0.79 |
| Write p99 in the relist | **1.08** | 0.87 |
| The caches' CPU with no fault | 0.72 | **1.08** |

The nodes' resume hardly moved, although the caches spent 30% less on it. The simulator shares their cores, which is our guess at the cause; we did not trace it.
Neither of the two worse figures was traced. Stock clients, kube-apiserver, 10 GB, edges and 1,000 machines were not measured again.

Tests that failed once at or after `a313cb3`, on a machine with a load of about 100, and were left as they are:

| Test | What we know |
| --- | --- |
| `real_nodes_dial_for_each_watch_and_come_back` | No node made a spare connection in the sync. We guessed that the handshake queue had put them off to the next phase, but that phase had none either, so we dropped our change to the test. Three more runs had 5 to 8 connections a node in the sync, but only 2.0 to 2.25 in the restarts. So the simulator may dial less than real nodes do |
| `a_past_of_creations_stays_within_the_window` | 429, because probes through the test's proxy timed out |
| `lists_and_bookmarks_of_an_idle_store…` | Its message was lost, and nine more runs did not show it again. The cache's write may have taken longer than the second that a list waits for it |
| `TestCacheMovesBetweenEtcdMembersWithoutAGap/frozen` | Real etcd timed out the test's own write during an election |

Another, `a_small_collection_is_compressed_once…`, showed that a block was forgotten 20 s after it was made even while it had readers. Now it stays. [A test now forces that case](bugs/loosened_checks.md).

The short audit then passed its six scenarios, but missed one planted fault, "the same after several events, on a cache that was further". The plant let a cache go one revision
further, which the [mended check](earlier-checks.md#the-check-of-040) does not take for a resume point if that revision has several events too. The plant now goes ten further, and all 45 are caught in the same records.
A model reviewer found it a real fault still, but a little less strict: stopping exactly at the first resume point would also catch a checker that demands too much progress.
A reader of the mended check advised counting one second from the first such revision, not one for each. That is not done.

## Whole nodes, on one machine

[whole-nodes](whole-nodes.md) has the profiles and the designs.

| | Goal | Measured | 0.2.0 | |
| --- | --- | --- | --- | --- |
| Resume: a node's pods, s | 0.7 | 1.99 (1.89–2.1) | 2.8 (2.7–2.9) | **Missed** |
| Resume: shared collections, s | 1 | 1.86 (1.82–2.0) | 2.8 (2.7–2.9) | **Missed** |
| Relist: a node's pods, s | 1.5 | 2.8 (2.8–3.5) | 30 (29–30) | **Missed** |
| Relist: its secrets, by name, s | 1.5 | 2.8 (2.8–3.4) | 5.1 (4.6–8.4) | **Missed** |
| Relist: shared collections, s | 8 | 7.8 (7.4–8.3) | 31 (30–34) | Met, in two runs of three |
| Relist: controllers, s | 10 | 13.6 (13.0–14.8) | 37 (34–38) | **Missed** |
| No fault: write to event, pods, ms | 15 | 22 (21–24) | 83 (69–110) | **Missed** |
| The same, endpoint slices, ms | 75 | 76 (72–76) | 142 (132–158) | **Missed**, by 1 ms |
| No fault: the caches' cores | 4 | 9.8 (9.6–9.8) | 12.5 (12.1–12.8) | **Missed** |

## Stock clients

| Goal | Result |
| --- | --- |
| 5,000 nodes resume within 3 s, with `--authorization-mode Node,RBAC` | **Missed:** 6.3 s, in one run. Not profiled. The run is valid, which none of 0.2.0's was |
| Five times sooner than without Tidemark | **Missed** when all servers restart: 12.9 s against 45 †, or 3.5 times. With only the caches killed it is 5.5 s †, or 8 times. One run each |
| The same, one server at a time | Not measured. In a trial with 20 nodes, restarting three kube-apiservers gracefully took over three minutes |
| Measure the informers again, with the peer at its best | Done. Agents resume in 0.29 (0.28–0.29) s against 4.6 (4.5–4.7) |
| Find out whether late events make controllers send 40% more updates | [They cause more conflicts, but the 40% did not come back](stock-clients.md#do-late-events-make-controllers-write-more). Measured on a busy machine only |

## Agents and edges, on one machine

[slices](slices.md#speed) has the profile of a relist and six variants that did not help: three caches that copy at once use up the machine's processors.

| | Goal | JSON | Protobuf † | 0.2.0, JSON | |
| --- | --- | --- | --- | --- | --- |
| 2 GB: agents resume, s | As before | 0.28, 0.25 | 0.24 | 0.25 (0.25–0.25) | Met |
| 2 GB: agents relist, s | 0.5 | 0.77, 0.75 | 0.47 | 0.72 (0.71–0.74) | **Missed** in JSON. Met in the one run in protobuf |
| 2 GB: controllers relist, s | 3 | 4.0, 4.4 | 2.5 | 3.9 (3.8–4.1) | **Missed** in JSON. Met in the one run in protobuf |
| 10 GB: agents resume, s | 0.5 | 0.57 †, 1.67 | not run | 0.45 † | **Missed** |
| 10 GB: agents relist, s | 2 | 3.9 †, 17.8 | not run | 3.0 † | **Missed** |
| 10 GB: controllers relist, s | 15 | 20 †, 44 | not run | 21 † | **Missed** |

| Goal | Result |
| --- | --- |
| An edge with 20,000 of Million's agents needs 2 GB | Met, at slightly fewer: 1.06 GB with 18,000, and [0.94 to 1.04 GB with 19,000](slices.md#where-a-slices-events-live) |
| Doubling the edges leaves what the store sends about the same | Met: 193, 192 and 191 MB in a relist with 2, 4 and 8 edges |
| Doubling the edges makes no restart slower | **Not shown.** With [8 and 16 edges](wide-reads.md) a relist took 1.5 and 1.1 s on a quiet machine. With 2, 4 and 8 on a busy one it took 1.7, 1.5 and 4.1 s, and a resume 0.64, 1.1 and 1.0 s. Each is one run |

## No figure worse than in 0.2.0

**Missed.** These are worse:

| What | 0.3.0 | 0.2.0 | What is known |
| --- | --- | --- | --- |
| 10 GB: agents resume; relist, s | 0.57; 3.9 † | 0.45; 3.0 † | One pair. Not traced |
| The same on the slower machine | 1.67; 17.8 | 0.81; 5.4, in its own figures | One run, with no 0.2.0 beside it. Not traced |
| 10 GB: controllers resume; relist, in that run, s | 27; 44 | 1.6; 33, in its own figures | 11 of the 20 relisted instead of resuming. None did on the faster machine. Not traced. A guess: older events now stay within the window's limit, which is only 1 GiB while a cache holds little data. Behind three edges, 6 of 20 relisted at 2 GB, which is not traced either |
| 2 GB: controllers resume, s | 0.48, 0.40 | 0.31 (0.31–0.33) | [Seen when slices came](slices.md#speed). Letting wide slices go first did not cure it |
| 2 GB: agents relist, s | 0.77, 0.75 | 0.72 (0.71–0.74) | Not traced |
| 2 GB: write to event, ms | 6.2, 6.5 | 5.6 (5.2–6.2) | Perhaps noise: one pair of `goals` had 6.9 against 7.8 |
| 2 GB: the stores' cores with no fault | 4.6, 4.8 | 4.3 (4.3–4.4) | Probably [the index for slices](busy-members.md#result). With whole nodes it is 4.0 to 4.1 against 2.9 to 3.5 |
| Whole nodes: a cache's peak memory in a relist, GB | 3.1 (3.1–3.1) | 2.9 (2.9–3.0) | Not traced |

In the one pair of `goals`, no restart or read was more than 17% worse. One pair cannot tell that from noise.

Other runs found these:

| What | 0.3.0 | 0.2.0 | What is known |
| --- | --- | --- | --- |
| 16 writers flat out, thousands a second | 7.2 to 7.3 | 8.1, 8.1 and 6.5 | [Not traced](busy-members.md#result) |
| Write p99 while six caches restart at 15,000 writes a second, ms | 111 to 146 | 91 to 124 | [No profile](busy-members.md#result). The median fell in two runs of three |
| A cold relist of 150,000 pods in front of kube-apiserver, s | 1.5 to 3.5 | 1.0 to 2.4 | The price of [serving only what kube-apiserver has shown](shown-versions.md). Measured on a busy machine |

## Between machines

[many-machines](many-machines.md#1000-machines-with-edges) has the runs, and what limited them.

| Workload | Goal | Measured | |
| --- | --- | --- | --- |
| Whole nodes | Resume: pods 1.5 s, shared collections 2 s | 2.5 and 3.2 s | **Missed** |
| | Relist: pods and watches by name 2.5 s, shared collections 18 s | 3.0 s (secrets 2.5) and 23.4 s | **Missed** |
| | Relist: controllers 20 s | 13.8 s | Met |
| | Write to event: pods 25 ms, endpoint slices 250 ms | 50 and 297 ms | **Missed** |
| Large | Resume 1 s. Relist 2.5 s, and controllers 20 s | About 3 and 7 s, and two controllers not fresh after 65 s. The run's answers were not checked | **Missed** |
| | Resuming controllers 3 s. Write to event 100 ms after a restart, and 25 ms with no fault. Writes 50 ms | | Not measured |
| Million | Resume 3 s. Relist 6 s, and shard controllers 20 s | With a ninth of the data and 20,000 writes a second: 30.9 s, and 12% of the agents and 2 controllers not fresh after 29 s | **Missed** |
| | 50,000 writes a second in 50 ms, with all caches | 45 to 49 ms at 20,000 a second. [10 to 13 ms at 50,000](busy-members.md#result) over loopback, with no cache | Not measured |

## Gaps in the measurements

- The simulator shares the machine with the servers. With whole nodes its readers take 5 to 7 cores, and its timers are up to 37 ms late at p99 during a restart.
- Time ran out. `restarts` has two runs against three of 0.2.0. `goals`, protobuf, edges and each kind of stock nodes have one. A lone informer was not measured again.
- The runs at `cf407a7` are from before one later change to how an HTTP/2 connection writes.
- The host held the machine back for 1 to 37 core-seconds in a run. The slowest runs of whole nodes and of relisting informers were among those held back most.
- One direct run of stock nodes was stopped by our time limit, so its informers' contents were not checked.

## What 0.2.0 missed

These notes go with [its figures](figures-of-0.2.0.md).

| Goal | Measured | What is known |
| --- | --- | --- |
| Relisting agents in 0.6 s, and in 2 s with 10 GB | 0.77 s (0.61 in protobuf), and 5.4 s | Not profiled. The 10 GB run kept 22 of the 32 cores busy on average, simulator included |
| Relisting controllers no slower than in 0.1.0 | 4.4 s against 3.6, and 33 s against 21 with 10 GB | A controller waits for the whole copy. Probably the cause is that the copy is now paced to protect writes, which [made it longer on many machines](many-machines.md#large-resume-and-relist-on-50-machines) |
| The stores send no more than in 0.1.0 | 1.42 GB against 0.98 | Probably agents' objects travel twice: once ahead of the copy, and once in it |
| Steady latency no worse than in 0.1.0 | Write to event 6.4 ms against 5.5; a rolling restart 5.2 ms against 3.2 | Not traced. Two sets of runs agree on the first |
| A node's list in 5 ms | 6.3 ms | 0.1.0 missed it too; see below |
| A lone informer within 15% of its decoding | 71% and 96% above | Most of that is [the client's TLS and HTTP/2](stock-clients.md). It is 7% and 11% above a server that only writes a buffer |
| 5,000 nodes in 3 s, five times sooner than without Tidemark | 6.2 and 6.6 s, with no figure for the other side | Clients and servers overload one machine, so neither run is valid. Reviews make little difference. Why 2.5% of the informers listed again was not traced |
| Large: relists, writes and steady latency | See its figures | [The caches' hosts are out of processor time](many-machines.md#large-resume-and-relist-on-50-machines) |
| Million | Only parts of it ran | [Feeds and writes share the members' serving threads](many-machines.md#million-rehearsed) |
| 50,000 writes a second with a p99 of 25 ms | Hundreds of milliseconds on many machines | See [the write path](write-path.md) |

### Gaps in the measurements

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
