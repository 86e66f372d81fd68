# Where the time goes

**Result.** At 22298ec6, 20,000 stock nodes were fresh after 27, 29 and 86 s at p99, where the machines allow about 3.5. The caches mostly waited, and **what they waited for was the pods' past, not the copy.**
In the third of those storms, and in the only one on 0.7.0, the oldest third of that past was lost, and nearly every informer of pods listed again. Every informer ended with the right contents.

## The question for more machines

**Where does the main job's time go at full size, and how far is that from what the machines allow?** Full size is 20,000 stock nodes, 400,000 pods, 5,000 writes a second with the leases, and four controllers.
Six caches are away for 30 s, one of them is then slow, and an add-on starts on every node. That needs [about 300 GB](kubernetes-at-full-size.md), and loopback hides etcd's links, so one machine cannot say.
In the earlier runs the clients' own machines were saturated. A real node has its own processor, so this time each 1,000 nodes got a machine, in place of each 2,500.

There were 35 virtual machines of 8 cores and 32 GB: three for etcd 3.7, three for kube-apiserver 1.37, six for the caches, one for the writer, two for the controllers, and 20 for the nodes and their HAProxies.
They share hosts with strangers, and their speeds differed by a factor of two. The servers got those that a short test found least disturbed. [The method](../compat/README.md#between-machines) has the commands.
The caches ran under `perf`, and with the gateway's debug log.

## The limit

| What cannot be avoided | Counted from | Seconds |
| --- | --- | --- |
| etcd sends one copy, and the versions that the outage replaced | 1.3 and 0.25 GB, from three members at 210 MB/s. Plain TCP carried 160, 220 and 345 MB/s from those machines | 2.5 |
| Meanwhile, kube-apiserver replays 95,000 changes | A plain client's watch got from 5,000 to 25,000 a second, under load. Three at the best rate | 1.3 |
| Meanwhile, one handshake for each of 60,000 connections | 0.4 ms each, by the caches' profile, on 42 cores | 0.6 |
| Then the caches hand on the last of it, and open 300,000 watches | An estimate | 1 |
| **The limit** | | **3.5** |

The test's own clients cannot show less than about 5 s. They took 670 core-seconds in the first 8 s, on 160 cores.

## Before caches shared their copy and their past

| Seconds after the start: half, 90%, the last | 22298ec6, first storm | Second | Third | 0.7.0 |
| --- | --- | --- | --- | --- |
| Caches: the copy | 15.5, 18.7, 18.7 | 10.8, 14.1, 14.1 | 12.6, 27.8, 27.8 | 11.7, 16.6, 16.6 |
| Caches: the pods' list, or the proof that they need none | After 45 | 14.9, 16.9, 16.9 | 17.2, 29.8, 29.8 | 46.5, 73.3, 73.3 |
| One cache: kube-apiserver's replay | 21.4, a third short | 9.4 | 9.4 | 18.1, a third short |
| The other caches: the past | Never | 17.3, 20.3, 20.3 | 22.3, 29.8, 29.8 | 46.9, 68.0, 68.0, and short |
| Nodes: handshakes | 4.2, 7.5, 12.7 | 4.4, 7.5, 17.6 | 4.4, 8.6, 18.6 | 3.9, 7.0, 19.1 |
| Nodes: the watches that need no pods | 8.6, 12.6, 18.0 | 5.8, 8.5, 20.7 | 7.2, 15.4, 21.8 | 14.1, 22.7, 24.2 |
| Nodes: rights to secrets and config maps | 18.5, 20.3, 20.5 | 12.7, 15.6, 20.0 | 14.4, 18.9, 29.2 | 16.3, 20.6, 23.6 |
| Nodes: all watches open | 81.2, 84.4, 87.7 | 16.7, 18.6, 26.9 | 19.5, 23.1, 30.3 | 68.1, 83.0, 83.9 |
| **Nodes: fresh** | **81.2, 84.5, 87.7** | **16.8, 18.6, 26.9** | **19.5, 24.4, 30.3** | **68.1, 83.0, 83.9** |
| Their p99, and its ratio to the limit | 86.3; 25 | 26.8; 7.7 | 29.3; 8.4 | 83.8; 24 |
| Add-ons: fresh | 70.2, 76.7, 78.6 | 17.2, 18.6, 20.4 | 19.2, 28.6, 32.3 | 44.1, 48.6, 58.3 |
| The last controller | 129.4 | 24.2 | 26.4 | 104.8 |
| Informers of pods that listed again, % | 100 | 0 | 0 | 82 |
| Writes: typical, p99, ms | 12, **2,952** | 11, 323 | 12, 200 | 17, **2,125** |
| An administrator's gets: the same | 56, 2,016 | 54, 1,796 | 84, 6,182 | 59, 2,695 |
| Lists of a namespace: the same | 529, 4,453, and some failed | 211, 5,490 | 447, 7,913 | 285, 8,484 |

With a write p99 of over a second, the first and the last storm do not count as valid runs.

| The second storm, until 90% were fresh: share of all cores | Computing | Sending | On disk | Held by the host | Waiting | Each sent, MB/s | What they waited for |
| --- | --- | --- | --- | --- | --- | --- | --- |
| etcd | 42% | 12% | 2% | 5% | 39% | 202 | Their links, which were full |
| kube-apiserver | 61% | 7% | 0% | 2% | 30% | 24 | Requests. Each was at 7.5 of 8 cores for 8 s on end |
| Caches | 42% | 12% | 0% | 7% | 39% | 33 | etcd's links, and then one cache's past |
| Nodes | 34% | 8% | 0% | 8% | 51% | 3 | The caches |
| Controllers | 8% | 2% | 0% | 3% | 88% | 0 | The caches |

Sending is the time of the network's tunnels and of interrupts. The rest of the kernel's time counts as computing. In the third storm the hosts held back 26% of the caches' cores.

| The second storm: a node's last informer waited, mean s | For a connection | For an answer | For its events | In pauses | Which it was |
| --- | --- | --- | --- | --- | --- |
| The first 90% | 3.1 | 12.1 | 0.1 | 0.7 | That of the pods, in 96% |
| The last 10% | 3.0 | 16.2 | 0.1 | 0.9 | 79% at the healthy cache that had its past last, and 17% at the slow one |
| The last 1% | 2.8 | 22.7 | 0.1 | 1.2 | All at the slow cache |

**The critical path** of that storm was one chain. One cache began the replay at 1.6 s and had it at 9.4. It read the replaced versions from etcd, beside six copies, until about 13.
The others had its events at 14.5, at the speed of its link, and read the same versions again until 15.3 to 17.1. Each then lacked up to 3,000 revisions, and a second round took 1.2 s.

**The last ones were last** because of a slower machine, at which they were left to wait. In both good storms all of the last 1% were at the slow cache. It had called itself sick, but held the reads that it had.
No worker had more than 10% of them, so the clients' machines were not the cause.

**The cliff.** kube-apiserver keeps 102,400 changes of a kind, and the replay asks for 98,000 to 101,000, in three stretches. Both bad storms lost exactly the oldest one, which has about a second to spare.
kube-apiserver ended each of six trial replays after about a second, so that stretch must be reopened in time, again and again. It may be at a server that is saturated and sends 1 MB/s, probably because it collects garbage.
The cache then read the gap from etcd, which stalled writes for 3 to 5 s. It fetched 28,000 versions one by one, at 1,000 a second, and held its readers and the other caches meanwhile.
For comparison, a whole new fleet listed from running caches in 13.5 s at p99.

**A first attempt never got to a storm.** One kube-apiserver's host held back a quarter of its cores, and it could not keep up with the writes. Four caches had chosen it for their watch of the pods.
It ended those watches every few seconds, and they reopened them at the same server for minutes, up to 283,000 changes behind, while the other two were current. Two nodes and a controller had not synced after 180 s.

## With one copy and one past

The second question for these machines: **what sets the time once caches share their copy and their past, and is the cliff gone?** Both depend on links and on kube-apiservers of full size.
