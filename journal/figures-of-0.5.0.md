# Figures of 0.5.0 and before

The measurements that the manual of 0.5.0 had. [Today's](../docs/performance.md) defines time to fresh, and has the current figures.

Unless noted, figures come from one machine. It has 32 virtual cores (AMD EPYC) and 125 GB, and ran
nothing else, but its host has other tenants. Servers and clients share it and talk over loopback. There are three stores and three caches.
Figures marked † are from a second, idle machine of the same size. It was faster, so compare them only with each other.

The two systems of a table ran in turn, each run on a new seed, except that those of 0.5.0's tables all had seed 1. A figure with a range is the median of three runs, with the best and the worst.
Where there were fewer runs, each is shown. Every client's answers were checked, and none was wrong. Two releases in one table ran under the same simulator.
**Only the columns named 0.5.0 are of that release.** All other figures of Tidemark are of 0.3.0 (`c3b6403`) or, where a column says so, 0.4.0 (`a20595f`) or 0.2.0 (`3a519f1`), and have not been measured again.
Behind edges and in a store of one member, [0.5.0 is slower](cost-of-fixes.md).
The journal has [the goals, met and missed](missed-goals.md), and the older figures of [0.4.0](figures-of-0.4.0.md), [0.3.0](figures-of-0.3.0.md), [0.2.0](figures-of-0.2.0.md) and [0.1.0](figures-of-0.1.0.md),
which alone compare the store with etcd.

## 1,000 stock informers, beside kube-apiserver

1,000 agents and 3 controllers are unmodified client-go informers, with protobuf, TLS and HTTP/2. They follow 40,000 pods under 300 writes a second.
The peer is three kube-apiservers 1.37 on three etcds, with the best settings that we found for it. [Stock clients](../compat/README.md) has those and the method.

```sh
compat/bench informers -scenarios resume-prompt,resume-refused,relist-prompt,rolling-prompt    # at 17255d0
```

| Time to fresh, s | Tidemark | kube-apiserver | Floor |
| --- | --- | --- | --- |
| Resume behind a balancer that retries: agents' p99 | 0.29 (0.28–0.29) | 4.6 (4.5–4.7) | 0.25 |
| The same: controllers | 0.31 (0.29–0.32) | 7.8 (7.6–7.8) | up to 0.25 |
| Resume after refused connections: agents' p99 | 3.0 (2.9–3.0) | 6.1 (6.0–6.2) | about 2.7 |
| The same: controllers | 2.7 (0.55–2.8) | 8.9 (8.2–9.8) | up to 2.8 |
| Relist behind a balancer that retries: agents' p99 | 0.54 (0.54–0.83) | 3.5 (3.5–3.6) | 0.25 |
| The same: controllers | 3.9 (3.8–4.9) | 15.5 (15.5–15.6) | Not measured |
| Servers stopped gracefully, one at a time: agents' longest break, p99 | 0.38 (0.02–0.38) | 1.63 (1.60–1.64) | |
| The same: controllers | 0.01 (0.01–0.01) | 0.04 (0.04–0.05) | |

The floors of the resumes and of the agents are the clients' own waits, calculated: the balancer, which is the benchmark's own and not HAProxy, tries again every 50 to 250 ms, and after two refusals client-go has slept for 2.4 to 4.8 s,
of which the outage is 2. That sleep is random, which explains the controllers' range.

No informer that could resume had to relist on Tidemark. On kube-apiserver all had to after a kill, and 17 to 18% after the graceful restarts. There, the slowest agent's break was 1.0 s on Tidemark and 2.8 to 3.2 s
on kube-apiserver. The write p99 was at most 31 ms on both.

## 5,000 stock nodes, in front of a control plane

Each node is a kubelet's and a kube-proxy's 14 client-go informers, and is fresh when all of them are. Three kube-apiservers 1.37 run as kubeadm would start them, on three etcds, with 40,000 pods.
The nodes reach them through three caches, or directly, and resume behind a balancer that retries. **Each row is one run.** The clients' decoding shares the machine with the servers.

```sh
compat/bench nodes -cache-flags=--authorization-mode=Node,RBAC    # at 17255d0, and † at 80cb670; also with -restart all, and with no -cache-flags
```

| Route | Killed | Time to fresh, p99, s | Informers that relisted | Write p99, ms | No fault: kube-apiservers | No fault: caches |
| --- | --- | --- | --- | --- | --- | --- |
| Direct † | kube-apiservers | 45 | 100% | 19 | 3.4 cores, 18 GB | |
| Caches that apply Node and RBAC rules themselves † | Caches and kube-apiservers | 12.9 | 0.4% | 64 | 3.1 cores, 6.2 GB | 1.6 cores, 2.5 GB |
| The same, on the first machine | Caches | 6.3 | 0.5% | 211 | 3.4 cores, 6.4 GB | 1.9 cores, 2.1 GB |
| Caches that ask kube-apiserver for rights † | Caches | 5.5 | 0.5% | 290 | 2.8 cores, 6.9 GB | 1.4 cores, 2.6 GB |

The first two rows compare like with like, on kube-apiservers that were not tuned. A direct run with streaming lists off, on the first machine, had not ended about two minutes after the kill, and was stopped.
A cache adds 0.4 to 0.8 ms to the median request that it passes on.

## 8,000 simulated nodes

Each node of [the fleet simulator](../crates/bench/README.md#whole-nodes) holds the 18 watches of a kubelet and a kube-proxy, with protobuf, TLS, HTTP/2 and gzip. Three of them are on *shared collections*, which every
node copies whole: 2,000 services, twice, and 2,000 endpoint slices. There are 400,000 pods, 3,000 writes of pods a second, and 4 controllers. kube-apiserver was not run at this size.

```sh
tidemark bench nodes --tls --cache-arg=--gzip=always    # at 875e65b
```

| | 0.5.0 | 0.4.0 | Floor |
| --- | --- | --- | --- |
| Resume: a node's pods, p99, s | 1.56 (1.49–1.58) | 1.52 (1.46–1.60) | 0.25 |
| Resume: a whole node, p99, s | 1.57 (1.51–1.60) | 1.54 (1.48–1.62) | 0.25 |
| Resume: controllers, s | 1.62 (1.54–1.88) | 1.73 (1.60–1.74) | up to 0.25 |
| Resume: the three caches' CPU, core-seconds | 34.7 (32.2–35.6) | 34.9 (33.8–37.4) | |
| Relist: a node's pods, p99, s | 2.50 (2.30–3.14) | 2.34 (2.26–2.60) | |
| Relist: the slowest shared collection, p99, s | 7.13 (6.67–7.16) | 6.98 (6.61–7.75) | |
| Relist: controllers, s | 8.84 (8.73–9.95) | 9.57 (8.59–9.91) | |
| Relist: the three caches' CPU, core-seconds | 120 (117–132) | 127 (112–133) | |
| Write p99 during the resume, ms | 33.0 (28.9–45.5) | 37.0 (26.7–59.3) | |
| Write p99 during the relist, ms | 83.8 (61.3–90.0) | 74.2 (73.9–95.6) | |
| No fault: write to event for pods, p99, ms | 11.8 (10.7–12.5) | 12.2 (10.6–12.9) | |
| No fault: the same for endpoint slices, ms | 69.5 (69.2–69.8) | 69.8 (68.9–70.0) | |
| No fault: the three caches' CPU, cores | 6.36 (6.33–6.57) | 6.33 (6.15–6.52) | |
| A cache's peak memory in the relist, GB | 2.54 (2.52–2.68) | 2.55 (2.52–2.55) | |

In this table and that of the agents, the floor of a resume is the clients' pause between tries, which is 50 to 250 ms.

### Between machines

The same fleet, as the scenario `nodes-timed`, on 15 virtual machines: three caches with 8 cores each, three stores with 4, and 8 hosts of clients. Each release ran twice, not strictly in turn.

| | 0.4.0, at `8182ca9` | 0.3.0 |
| --- | --- | --- |
| Resume: a node's pods, p99, s | 2.04, 2.44 | 2.93, 2.09 |
| Resume: a whole node, p99, s | 2.54, 3.09 | 3.69, 3.34 |
| Relist: a node's pods, p99, s | 2.85, 3.01 | 3.15, 3.48 |
| Relist: the slowest shared collection, p99, s | 27.0, 26.6 | 30.3, 28.2 |
| Relist: controllers, s | 11.2, 13.2 | 16.6, 14.3 |
| No fault: write to event for pods, p99, ms | 41, 38 | 46, 52 |
| No fault: the same for endpoint slices, ms | 96, 93 | 167, 295 |
| No fault: the three caches' CPU, cores | 4.7, 5.2 | 7.1, 6.7 |

In each run of either release, 10 to 24 watches ended with no restart to explain it and were not fresh again within a second. We have not found why. No answer was wrong.

## 8,000 simulated agents

Each agent has one watch. There are 20 controllers, 400,000 pods (2 GB) and 3,000 writes a second, in JSON, without TLS or gzip.

```sh
tidemark bench restarts    # at 875e65b
```

| | 0.5.0 | 0.4.0 | Floor |
| --- | --- | --- | --- |
| Resume: agents' p99, s | 0.26 (0.25–0.27) | 0.25 (0.24–0.25) | 0.25 |
| Resume: controllers, s | 0.41 (0.40–0.43) | 0.40 (0.33–0.45) | up to 0.25 |
| Resume: the three caches' CPU, core-seconds | 10.9 (10.7–11.0) | 10.8 (10.4–11.6) | |
| Relist: agents' p99, s | 0.62 (0.61–0.66) | 0.62 (0.61–0.63) | |
| Relist: controllers, s | 3.49 (3.42–3.84) | 3.55 (3.38–3.71) | |
| Write p99 during the resume, ms | 11.5 (11.1–52.6) | 11.2 (11.1–14.6) | |
| Write p99 during the relist, ms | 19.7 (16.2–19.8) | 16.1 (15.6–17.4) | |
| No fault: write to event, p99, ms | 5.74 (5.32–124) | 6.80 (5.56–7.56) | |
| No fault: the three caches' CPU, cores | 2.58 (2.49–2.59) | 2.61 (2.56–2.66) | |
| No fault: the three stores' CPU, cores | 3.92 (3.76–3.96) | 3.91 (3.64–3.95) | |
| No fault: a cache's peak memory, GB | 1.52 (1.50–1.55) | 1.37 (1.35–1.50) | |

**A cache takes a tenth more memory than on 0.4.0, and writes during the relist are a fifth slower.** We have not traced the one run with slow writes and events. Memory is below the 2 GB of data because values are [held packed](../docs/storage.md#values-in-memory).
This fleet last ran in protobuf and behind edges [on 0.3.0](figures-of-0.3.0.md#8000-simulated-agents), where 6 of the 20 controllers had to relist behind edges.

### Reads, and other restarts

The same fleet, one run of each release.

```sh
tidemark bench goals    # at abf60b8
```

| | 0.3.0 | 0.2.0 |
| --- | --- | --- |
| Relist with client-go's backoff: agents' p99; controllers, s | 2.7; 6.1 | 2.7; 5.9 |
| Relist while the store's leader is killed too: the same, s | 0.89; 3.9 | 0.81; 3.9 |
| Caches restarted one at a time: an agent's break, p99, ms | 6.2 | 5.3 |
| Consistent list of one node's pods, p99, ms | 7.6 | 8.3 |
| Consistent list of ten objects that do not change, p99, ms | 3.9 | 5.4 |
| Gets on one cache from 512 clients; from 4,096, thousands a second | 95; 178 | 102; 175 |
| Those small lists on one cache from 4,096 clients, thousands a second | 172 | 176 |
| Write to event with no fault; while 20 controllers load their state, p99, ms | 6.9; 13 | 7.8; 16 |
| Sent by the stores in a relist, GB | 1.39 | 1.38 |

## 16,000 simulated agents on 10 GB

There are 20 controllers, 2 million pods in JSON and 15,000 writes a second. Each figure is one run. The floor of a relist is the same fleet's first sync, on caches that were filled already.

```sh
tidemark bench restarts-10gb    # at abf60b8, and † at 80cb670
```

| | Tidemark † | 0.2.0 † | Floor † | Tidemark, on the first machine |
| --- | --- | --- | --- | --- |
| Resume: agents' p99, s | 0.57 | 0.45 | 0.25 | 1.67 |
| Resume: controllers, s | 0.88 | 0.91 | up to 0.25 | **27** |
| Resume: controllers that had to relist | 0 | 0 | | **11 of 20** |
| Relist: agents' p99, s | 3.9 | 3.0 | 2.1 | **17.8** |
| Relist: controllers, s | 20 | 21 | 12 | 44 |
| Write p99 during the resume; the relist, ms | 43; 38 | 64; 111 | | 52; 73 |
| No fault: write to event, p99, ms | 26 | 33 | | 143 |

Agents come back about a quarter later than on 0.2.0, and writes meanwhile are faster. **The run on the slower machine was far worse,** and we have not found why.
0.2.0 did not run beside it, but [on such a machine](figures-of-0.2.0.md#restarts-with-10-gb) its controllers resumed in 1.6 s and its agents relisted in 5.4.

## Edges

36,000 agents follow 1 GB of small pods and leases under 1,800 writes a second, in JSON with gzip, with one full cache and no controllers. Each row is one run at `dd72497`, with the same seed and shortened phases.
They ran on a machine that was busy with other work, so only bytes and memory are given.

```sh
tidemark bench million --scale 0.036 --edges 2 --set caches=1 --set readers.controllers.count=0 --cache-arg=--gzip=always
```

| Edges | Agents on each | An edge's peak memory, GB | The stores sent in the resume, MB | And in the relist, MB |
| --- | --- | --- | --- | --- |
| 2 | 18,000 | 1.06 | 91 | 193 |
| 4 | 9,000 | 0.59 | 90 | 192 |
| 8 | 4,500 | 0.34 | 91 | 191 |

So an edge's memory follows its own clients, and more edges do not make the stores send more.

## Many machines

Virtual machines whose traffic goes through tunnels that use their own cores, with a round trip of about 2 ms. Speeds vary from run to run, and processors by up to a factor of two.
Three stores and three full caches had 8 cores each. Of the 1,000 machines, 40 had 4 cores and two edges each, and 943 had one core and hosted clients.
Clients accept gzip and retry promptly, without TLS ([how to run it](../crates/bench/README.md#many-machines)). **Each row is one run** at `17dca4b`, with shortened phases, and 0.2.0 did not run beside them.

| Fleet | Machines | Resume, s: agents' p99; controllers | Relist, s: the same | No fault: write to event, p99, ms | Write p99 in the restarts, ms |
| --- | --- | --- | --- | --- | --- |
| 8,000 agents, 2 GB | 1,000 | 1.06; 1.3 | 2.0; 15.2 | 14 | 16 |
| 8,000 nodes: their pods | 77 | 2.5; 2.5 | 3.0; 13.8 | 50 | 11 |
| The same nodes' endpoint slices | 77 | 3.2 | 23.4 | 297 | |
| A million agents on 80 edges, 2.8 GB, 20,000 writes a second | 1,000 | 30.9; 10.3 | 12% of the agents and 2 of 20 controllers were not fresh after 29 s | 79 | 49 |

Every answer in these runs was checked, and none was wrong. In the last, the store's leader also lost power: writes paused for 0.9 s, and none was lost.

**A million agents do not come back quickly.** Their median resume took 6.1 s, and the slowest were still on their way when the edges were killed again. The one edge host that we examined
was dropping most of its packets, which starved the edges' own streams from the store. 0.2.0 took 6.7 and 10.8 s with 64 full caches, on [another set of machines](figures-of-0.2.0.md#many-machines).
The nodes' relist is bound by the caches' links, each of which carried 260 to 480 MB/s. A few of those watchers got changes 13 to 15 s late after the resume, for a reason that we have not found.

Two more runs were stopped before their answers had been checked, and both were slow. With 8,000 nodes on 1,000 machines, 7% of the watches were not fresh 31 s into a relist. With 100,000 agents and 10 GB on 12 edges,
agents resumed in about 3 s and relisted in about 7, and two controllers were not fresh after 65 s. A million agents with 25 GB and 50,000 writes a second have not run.
[The journal](many-machines.md#1000-machines-with-edges) has the servers' CPU and memory, and what breaks next.
