# The figures of 0.2.0

This was the performance page of the second release (`3a519f1`), so "Tidemark" below means that release or a build shortly before it.
The current figures are in [performance](../docs/performance.md). The comparison with kube-apiserver [flattered Tidemark](stock-clients.md#the-benchmark-flattered-tidemark-and-the-peer-had-better-settings).

This page has figures for [one machine](#one-machine) and for [many machines](#many-machines). The main figure is
**time to fresh**: all caches are killed, and the clock runs from their restart until a client holds an up-to-date copy.
An *agent* follows one node's pods, and a *controller* follows all pods. A client that *resumes* continues its watch from
its last revision, and one that *relists* loads its whole state again.

## One machine

The machine has 32 virtual cores (AMD EPYC) and 125 GB. Servers and clients share it and talk over loopback. Its host has
other tenants, so times vary. Each run has a new seed, and a figure with a range is the median of three runs. Where there were fewer
runs, each is shown. No check of the clients' answers failed. [Missed goals](missed-goals.md) says what is known of each missed goal.

### Stock clients, against kube-apiserver

`compat/bench informers -kubernetes 1.34` runs unmodified client-go informers: 1,000 agents and 3 controllers on 40,000 pods, with
protobuf, TLS and HTTP/2. The peer is three tuned kube-apiservers 1.34 on three etcds. [Stock clients](../compat/README.md) has the method.
The peer ran twice, before and after Tidemark's third run. Tidemark's other two runs were on another machine of the same kind.
The host was busier during the peer's runs, which may count against it.

| Time to fresh, s | Tidemark | kube-apiserver | Goal |
| --- | --- | --- | --- |
| Resume behind a balancer that retries: agents' p99 | **0.25** (0.25–0.27) | 9.8, 10.9 | |
| The same: last controller | **0.26** (0.25–0.27) | 27, 41 | 3 times sooner |
| Resume after refused connections: agents' p99 | **2.72** (2.70–2.78) | 7.9, 9.8 | |
| The same: last controller | **2.36** (2.31–2.37) | 27, 29 | 3 times sooner |
| Resume on an inherited socket: agents' p99; last controller | 0.17, 0.21; 0.19, 0.24 | Not possible | 1 |
| Relist on an inherited socket: agents' p99; last controller | 0.73, 1.28; 3.3, 4.1 | Not possible | |
| Relist after refused connections: agents' p99; last controller | 2.83, 2.93; 5.2, 5.2 | Not measured | |
| One controller on running servers | 2.31, 2.92 | Not measured | Its decoding plus 15%: **missed**. No slower than the peer: not shown |

After a refused connection, nearly all of Tidemark's time is client-go's own backoff. No informer that resumed had to list again on Tidemark,
and every one had to on kube-apiserver. The lone controller's decoding takes 1.35 and 1.49 s. It needs 2.16 and 2.62 s
to read the same pods from a server that only writes out a prepared answer.

### In front of a control plane

`compat/bench nodes -routes tidemark -kubernetes 1.34` runs 5,000 nodes with ten watches each through three caches. Each column is one run.
**The times to fresh are only indicative:** the write p99 was over a second, which means that the machine was overloaded.
The same fleet without Tidemark was not measured on this machine.

| | Goal | Rights from kube-apiserver's reviews | `--authorization-mode Node,RBAC` |
| --- | --- | --- | --- |
| Nodes' time to fresh, p99, s | 3: **missed** | 6.6 | 6.2 |
| Informers that listed again | | 2.6% | 2.4% |
| Write p99 meanwhile, s | | 1.6 | 2.9 |
| Added to a request that is passed on, median, ms | 1 | 0.85 | 0.66 |
| Three kube-apiservers in steady state | | 3.1 cores, 6.7 GB | 3.6 cores, 6.3 GB |
| Three caches in steady state | | 1.6 cores, 1.5 GB | 1.7 cores, 1.5 GB |

### Restarts at Tidewater's size

`tidemark bench restarts` runs [the fleet simulator](../crates/bench/README.md) with 8,000 agents, 20 controllers, 2 GB and 3,000 writes a second, without TLS.
The JSON runs alternated with those of 0.1.0, under the same simulator. Protobuf ran once.

| | Goal | JSON | Protobuf | 0.1.0 (JSON) |
| --- | --- | --- | --- | --- |
| Resume: agents' p99, s | 0.5, and 2.5 times sooner than 0.1.0 | **0.27** (0.25–0.28) | 0.25 | 1.73 (1.67–2.25) |
| Resume: agents that relisted | | 0 (0–0.04%) | 0.01% | 0 |
| Resume: last controller, s | | **0.35** (0.33–0.39) | 0.31 | 1.67 (1.57–2.31) |
| Resume: write p99, ms | | 36 (34–37) | 35 | 95 (72–135) |
| Relist: agents' p99, s | 0.6, and twice as soon: **both missed** | 0.77 (0.75–0.83) | 0.61 | 1.17 (1.06–1.35) |
| Relist: last controller, s | No worse: **missed** | 4.4 (4.2–4.8) | 3.3 | 3.6 (3.3–4.5) |
| Relist: write p99, ms | | 47 (40–49) | 37 | 79 (77–94) |
| Steady: write to event p99, ms | No worse: **missed** | 7.0 (6.9–14) | 7.0 | 5.4 (4.9–16) |

### Restarts with 10 GB

`tidemark bench restarts-10gb` has 2 million pods, 15,000 writes a second and 16,000 agents. Each side ran once, in JSON.

| | Goal | Tidemark | 0.1.0 |
| --- | --- | --- | --- |
| Resume: agents' p99, s (no relists) | 1, and 7 times sooner than 0.1.0 | **0.81** | 14.8 |
| Resume: last controller, s | | **1.6** | 11.9 |
| Relist: agents' p99, s | 2, and twice as soon: **both missed** | 5.4 | 6.5 |
| Relist: last controller, s | No worse: **missed** | 33 | 21 |
| Write p99 in the resume; in the relist, ms | | 163; 177 | 622; 716 |
| Steady: write to event p99, ms | | 160 | 150 |

### Reads, deliveries, faults and cost

`tidemark bench goals` runs at Tidewater's size, in JSON, alternating with 0.1.0. These runs are of a slightly earlier build than those above.

| | Goal | Tidemark | 0.1.0 |
| --- | --- | --- | --- |
| Relist: agents' p99, s | 1.5 | 0.71 (0.71–0.73) | 1.21 (1.15–1.22) |
| Relist: last controller, s | 5 | 4.08 (3.93–4.10) | 3.63 (3.42–4.01) |
| With client-go's backoff: agents, s | | 2.70 (2.70–2.71) | 2.70 (2.70–2.71) |
| With client-go's backoff: last controller, s | | 5.68 (5.55–5.81) | 5.81 (5.50–5.96) |
| Leader killed in the refill: agents, s | 3.5 | 0.80 (0.78–0.82) | 1.13 (1.09–1.14) |
| Leader killed in the refill: last controller, s | 7 | 3.91 (3.84–3.98) | 3.45 (3.31–3.86) |
| Rolling restart: interruption p99, ms (no relists) | 300 | 5.2 (4.8–5.8) | 3.2 (3.0–4.8) |
| Consistent list of one node, p99, ms | 5: **missed** | 6.3 (5.6–6.6) | 5.3 (4.7–6.9) |
| Consistent list of a quiet collection, p99, ms | 5 | 4.3 (3.6–4.9) | 4.7 (3.1–5.0) |
| Gets on one cache, 512 clients, thousand/s | 50 | 93 (79–95) | 93 (88–95) |
| The same with 4,096 clients | 50 | 166 (156–181) | 168 (164–177) |
| Quiet lists, 4,096 clients, thousand/s | 50 | 170 (162–173) | 172 (163–176) |
| Write to event p99, ms | 10 | 6.4 (6.1–7.3) | 5.5 (4.8–6.0) |
| The same while 20 controllers sync, ms | 50 | 15 (15–17) | 16 (15–37) |
| A cache's memory, GB | About 2.9 | 1.50 (1.49–1.50) | 1.52 (1.52–1.53) |
| A cache's CPU in steady state, cores | 1 | 0.85 (0.80–0.87) | 0.88 (0.84–0.90) |
| Sent by the stores during the restart, GB | | 1.42 (1.41–1.42) | 0.98 (0.97–0.98) |

A further goal is that no row is worse than in 0.1.0. That is **missed** for relisting controllers, the rolling restart, the write to event
time and the bytes that the stores send. Memory is below the 2 GB of data because values are [held packed](../docs/storage.md#values-in-memory),
and these pods pack 3.5-fold.

The store against etcd, the cost of TLS, other faults and other shapes of data were last measured for 0.1.0.
[The journal](figures-of-0.1.0.md) has those figures.

## Many machines

Virtual machines, mostly AMD EPYC. Traffic goes through tunnels that use the machines' own cores and drop bursts of more than
2,000 packets. Speeds vary from run to run, and processors by up to a factor of two. Clients accept gzip, retry promptly and
resume as stock informers do ([how to run it](../crates/bench/README.md#many-machines)). Every answer was checked, and no promise was broken.

### Large, on 50 machines

The workload is `large`: 100,000 agents, 20 controllers, 10 GB and 15,000 writes a second, with all twelve caches killed for 2 s.
Three stores, six hosts of two caches and the coordinator have 8 cores each. Agents are on twenty two-core machines, and each
controller has a one-core machine. Each number is one run.

| | Goal | JSON | Protobuf | 0.1.0 (JSON) |
| --- | --- | --- | --- | --- |
| Resume: agents' p99, s | 2 | **1.6, 1.6** | **1.4, 1.5** | 34, 35, 37 |
| Resume: agents that relisted | 0.1% | 0.27%, **0** | **0, 0** | 80 to 100% |
| Resume: last controller, s | 5 | 25, **3.2** | **3.7, 2.7** | 70 or more; most relisted |
| Relist: agents' p99, s | 3 | 5.9, 5.0 | 6.3, 5.7 | 16, 26, 34 |
| Relist: last controller, s | 20 | 63, 64 | 59, 53 | 52, 54, 71 |
| Write p99 meanwhile, ms | 50 | 76 to 111 | 56 to 143 | 217 to 729 |
| Steady: write to event p99, ms | 15 | 112, 72 | 58, 71 | 53, 80, 82 |

In each pair the first run is of slightly older servers. The runs were spread over several sets of machines of this shape. The goals for
a relist, for writes and for steady state are missed. Even on running caches a first sync takes the agents 2.4 to 4.6 s at p99 and
the last controller 29 to 40 s, with the caches' hosts at 80 to 90% of their cores.

### Million, in part

The whole of `million` does not run: three 8-core stores cannot take 50,000 writes a second while they feed 64 caches. These parts of it
ran, once each, in JSON. The rows with 100,000 agents are of slightly older servers.

| Agents | Caches | Data, GB | Writes a second | Resume: agents' p99, s | Relist: agents' p99, s | Write p99 in the two, ms | Steady write to event p99, ms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Goal: 1,000,000 | | 25 | 50,000 | 5 | 10 | | 25 |
| 1,000,000 | 64 | 27 | 20,000 | 6.7 | 10.8 | 190, 1,100 | 310 |
| 500,000 | 32 | 6 | 50,000 | 3.1 | 1.4% not fresh after 22 s | 730, 570 | 5,800 |
| 100,000 | 12 | 27 | 50,000 | 1.7 | 7.2 | 740, 540 | 7,800 |
| 100,000 | 12 | 2.7 | 5,000 | 1.3 | 2.9 | 15, 17 | 11 |
| The same on 0.1.0, with whole controllers | 12 | 2.7 | 5,000 | 5.3 | 6.4 | 29, 25 | 19 |

The million agents ran on 116 machines, and 6 of them had to relist after the resume. That run's relist does not count as valid, because its write p99 was above 1 s.
Measured from outside, the stores' machines were at 79 to 83% of their cores and 42% of their memory in steady state.

Controllers wait for a cache's whole copy, which at 27 GB takes about 100 s with twelve caches. With 64 caches no copy ended during
the run, and no controller became fresh. In the rows at 50,000 writes a second most did not either. This release has not run on 1,000 machines.
