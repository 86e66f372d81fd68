# Measuring upgrades, lost machines and long outages

**With 5,000 stock nodes, 1d128150 needs 36 s after a machine dies and 48 s after one freezes, and every informer relists when kube-apiserver
is upgraded.** kube-apiserver alone needs 39 s and 56 s, and 59% relist. These are the baselines for the work on such events. The method still stands,
and [compat/README.md](../compat/README.md#upgrades-lost-machines-and-calm-days) describes it.

## The problem

Our benchmarks knew one event, in which every cache dies for 2 s, on loopback. There a killed process sends resets, so every client hears of it at
once. And etcd's links have no limit, though they set the time between machines.

## Baselines

**Every figure is a single run,** with seed 1, on 32 virtual cores (AMD EPYC) that ran nothing else. Servers and clients shared them. The servers are
1d128150, the benchmark is that of e9acc283 and 8506f664, and the rows are those of `scripts/release-figures`. Every informer ended with the right contents.
The runs come from two such machines, so measure both builds again in one sitting before you quote a ratio.

| From the fault, p50 / p99, s | Nodes fresh | Those that were hit are told | Nodes hit | Relisted | Failed renewals |
| --- | --- | --- | --- | --- | --- |
| `dead-machine` | 13.6 / 35.8 | 30.4 / 36.6 | 33% | 0% | 2,290 |
| `dead-machine-direct` | 7.2 / 39.2 | 4.2 / 4.9 | 45% | 0.07% | 746 |
| `frozen-machine` | 41.2 / 47.6 | 44.8 / 45.0 | 34% | 34% | 2,826 |
| `frozen-machine-direct` | 40.4 / 55.8 | 4.3 / 8.2 | 56% | 0.7% | 959 |
| `frozen-after-restart` | 43.0 / 47.7 | 44.1 / 45.0 | 51% | 38% | 3,063 |

The first column is over all nodes, and the second only over those with a connection to the lost machine. Write p99 was 1.1 s in each run, which is the election.

- **A quicker balancer will not be enough.** A third of the nodes were hit, yet the median node was stale for 14 s after a death and 41 s after a freeze.
  So the caches that were left stalled too, behind open watches. The direct route's balancer cuts after 4 s, and its p99 is no better than ours.
- After the freeze, as many informers relisted as were hit. They were told only by client-go's ping, after 45 s.

| Upgrades | A node's longest interruption, p50 / p99, s | Longest wait for a write, p99, s | Relisted: all; of pods |
| --- | --- | --- | --- |
| `relabel` | 8.4 / 11.3 | 8.1 | 100%; 100% |
| `relabel-direct` | 31.6 / 37.6 | 36.3 | 59%; 14% |
| `upgrade`, from 1.34 to 1.37 | 10.7 / 13.0 | 12.7 | 100%; 100% |

Of the nine resources that a node reads, only CSI drivers changed their form from 1.34 to 1.37.

| Others | Result |
| --- | --- |
| `all-away-300`, with 150,000 pods | The first kube-apiserver was ready after 45.5 s, and nodes were fresh 2.5 / 4.4 s later. Every informer of pods relisted, and no other. kube-apiserver got 19,900 requests besides those for leases, of which 12,800 were lists of pods |
| `capped` | Nodes were fresh after 17.9 / 18.0 s, and the controller after 18.4. etcd sent 2,331 MB beyond the usual, or 3.9 copies. With no fault the caches took 3.0 cores |

| Cores with no fault | Caches | etcd | kube-apiservers | All |
| --- | --- | --- | --- | --- |
| `calm-1000` | 0.77 | 1.47 | 1.06 | 3.30 |
| `calm-1000-direct` | | 0.95 | 1.28 | 2.23 |
| 5,000 nodes, in the 10 s before each fault (six runs) | 2.0 to 2.5 | 3.5 to 4.0 | 2.9 to 3.7 | 8.3 to 10.1 |
| The same directly (four runs) | | 2.7 to 2.9 | 4.0 to 5.0 | 6.7 to 7.9 |

The other rows have no baseline yet. Most of their scenarios and flags have run, but with 200 nodes at most.

## Choices

**How a machine dies.** Dropping packets by port on loopback misses the connections that the machine's servers made themselves, such as Raft's streams.
So each machine is a network namespace, whose packets `nft` drops both ways before its processes are killed. A link that is set down would tell its peer at once.

**When a client is fresh.** The rule for restarts asks for a watch that was opened after the start, which two thirds of the clients never need.
Contents alone do not serve either, since an informer on a dead connection lacks nothing until one of its objects changes. Timing only the clients that were hit would have hidden
the stalls above. So the balancer's sessions say who was hit, and everybody is also held to each write within a second. Only trouble that begins in the first 20 s counts, or any later
hiccup would be charged to the fault. The price is that a stall is seen only by informers whose objects are written in those 20 s.

**The ledger across an election.** A write to a dead leader has no known outcome. In these scenarios each write compares the key's revision, so it can be repeated,
and a watch finds the revision of one whose answer was lost.

**Who writes through the cluster's URL.** A pool of connections in the benchmark's own process would be simpler, but would bypass the nodes' dials, limits and rights.
So each write is handed to the worker that plays the pod's node.

## What went wrong

- **The direct route's first upgrade was unfair.** Its HAProxy cuts the clients of a server that fails three checks, and the storm made running servers fail them.
  That gave a p99 of 108 s, 34 handshakes a node and 91% relists. The row now uses the balancer that holds connections. Its p99 may still be more than a tuned kube-apiserver needs,
  since a stopping one has no `--shutdown-watch-termination-grace-period`, as with kubeadm. The direct rows that lose a machine still use that HAProxy.
- **The estimate of etcd's copies was negative** when the kube-apiservers restarted too, since their watches were away for part of the time. It is now given only if they keep running.
