# Where the time goes

**Result.** On [0.8.0](#the-release), 20,000 stock nodes were fresh after **16 and 32 s** at p99 when the caches had been away for 30 s, and half of them after 14 and 15. With a power cut of etcd's leader it took 62 s.
**The goal of 10 s is missed,** and the limit is about 3.5. **A cliff remains:** this outage is at the edge of what kube-apiserver remembers, and two storms on nearly the same code took 72 and 84 s.
[A dead machine](#a-dead-machine) costs 10 to 22 s. Its stall of etcd's writes is kube-apiserver's doing. [An upgrade](#an-upgrade-of-kube-apiserver) interrupts nodes for 17 s.
Every informer that was checked had the right contents. [What stands in the way](#what-stands-in-the-way) is near the end.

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

These were two new sets of 35 machines, both slower than the first: with no fault, the three kube-apiservers took 10 to 18 of their 24 cores, against 8 to 16. We did not count the limit again for them.
The columns below are from the second set, in this order, with a new fleet each time.

| Seconds after the start: half, 90%, the last | 7cebea7a, first storm | Second | Third | 22298ec6 | Again |
| --- | --- | --- | --- | --- | --- |
| Caches: the copy | 8.3, 11.5, 11.5 | 7.6, 10.3, 10.3 | 7.7, 10.7, 10.7 | 13.0, 18.0, 18.0 | 14.7, 18.3, 18.3 |
| Caches: the pods' list, or the proof that they need none | The first at 45.4 | 17.0, 20.4, 20.4 | The first at 31.5 | After 45 | After 45 |
| One cache: kube-apiserver's replay, and the revisions that it lost | 15.1; 29,000 | 12.9; none | 15.4; 24,000 | 16.6; 33,000 | 14.5; 27,000 |
| Caches: the past | Short | 16.5, 19.2, 19.2 | Short | Short | Short |
| Nodes: handshakes | 5.5, 10.8, 16.5 | 5.7, 10.9, 17.3 | 6.2, 12.0, 18.0 | 5.0, 10.8, 24.0 | 5.1, 10.5, 25.8 |
| Nodes: the watches that need no pods | 9.3, 12.9, 16.5 | 8.3, 12.1, 19.0 | 7.8, 12.7, 20.1 | 6.8, 13.0, 24.5 | 7.9, 14.0, 27.9 |
| Nodes: rights to secrets and config maps | 10.6, 12.2, 16.2 | 9.6, 11.1, 18.0 | 9.7, 11.9, 20.2 | 15.2, 17.3, 23.6 | 16.7, 18.1, 28.2 |
| Nodes: all watches open | 49.3, 50.9, 55.8 | 16.9, 18.7, 19.3 | 40.7, 45.3, 60.8 | 66.2, 76.7, 85.9 | 82.1, 85.6, 103.3 |
| **Nodes: fresh** | **50.4, 51.7, 57.9** | **17.3, 18.8, 20.4** | **42.1, 47.1, 60.8** | **66.6, 76.9, 85.9** | **82.9, 85.6, 103.3** |
| Their p99, and its ratio to the limit | 52.6; 15 | 19.3; 5.5 | 52.9; 15 | 81.1; 23 | 88.3; 25 |
| Add-ons: fresh | 50.7, 52.3, 57.1 | 19.2, 20.4, 23.1 | 42.8, 48.3, 59.7 | 67.5, 73.3, 82.7 | 74.7, 80.3, 94.7 |
| The last controller | 98.2 | 27.0 | 96.9 | 113.6 | 129.2 |
| Informers of pods that listed again, % | 100 | 0.01 | 100 | 100 | 100 |
| Writes: typical, p99, ms | 14, 574 | 27, **1,020** | 13, 192 | 13, **1,016** | 15, 782 |
| An administrator's gets: the same | 64, 2,862 | 110, 2,293 | 71, 3,674 | 62, 912 | 62, 2,074 |
| Lists of a namespace: the same | 203, 6,226 | 927, 6,828 | 185, 5,973 | 551, 4,362 | 556, 4,447 |

**The best storm is not a valid run:** its write p99 from the start on was just over a second, and etcd refused 4,603 writes at first. From the kill on it was 796 ms. We have not traced that. An administrator's slow gets and lists did not gain, and most got worse.

| The second storm, until 90% were fresh: share of all cores | Computing | Sending | On disk | Held by the host | Waiting | Each sent, MB/s | What they waited for |
| --- | --- | --- | --- | --- | --- | --- | --- |
| etcd | 41% | 10% | 3% | 1% | 45% | 81 | Requests |
| kube-apiserver | 70% | 7% | 0% | 3% | 19% | 27 | Little: they were the busiest tier |
| Caches | 53% | 13% | 0% | 2% | 32% | 34 | The replay, and then the one cache that had it |
| Nodes | 38% | 9% | 0% | 5% | 49% | 3 | The caches |
| Controllers | 8% | 2% | 0% | 1% | 90% | 0 | The caches |

| The second storm: a node's last informer waited, mean s | For a connection | For an answer | For its events | In pauses | Which it was |
| --- | --- | --- | --- | --- | --- |
| The first 90% | 4.1 | 11.5 | 0.5 | 0.8 | That of the pods, nearly always |
| The last 10% | 4.5 | 13.4 | 0.4 | 0.9 | At the two healthy caches that needed a second round of the past |
| The last 1% | 4.6 | 13.1 | 0.8 | 0.9 | The same. Over a third were on two of the 40 workers |

**The last ones were last** because they waited for others. The slow cache no longer makes the tail, which fell from 6 and 8 s to 1.6. In the storms that lost the past, the last were at the caches that got the pods last.

**A build in between made the cliff worse.** It was 91d88820 with the three commits that became be9ce023, and asked all kube-apiservers at once for whatever was about to be forgotten. That was our own advice after the first table.
On the first of the two sets it still lost 29,500 revisions. Gaps were then read from etcd, the write p99 was 10 s, and the list of the pods took 80 s. The nodes' p99 was 147 s, and no controller was fresh within 200 s.
After an outage of only 20 s it took 20.2 s, and kube-apiserver listed or replayed 3.6 million objects, against 1.3 before. 3d6d84df races less, and e8dc4683 reads no such gap.

## With the replay side by side

The third question for these machines: **what sets the time once [the replay is parallel](replaying-side-by-side.md), [a list is too](listing-at-once.md), and [dials are paced](pacing-dials.md)?** And what does a dead machine cost at this size?

The load is the same. e709cc4d and b2cd8188 ran on two more sets of 35 machines, with a new fleet each time. Their hosts held back far more than before, as the last row shows. 0.7.0 did not run on them, so they compare with the tables above only roughly.

| Seconds after the start: half, 90%, the last | b2cd8188, 30 s away | Again | 60 s away | e709cc4d, 30 s away | 60 s away |
| --- | --- | --- | --- | --- | --- |
| Caches: the copy | 7.1, 15.4, 15.4 | 6.6, 13.1, 13.1 | 5.4, 7.9, 7.9 | 6.6, 14.2, 14.2 | 9.8, 13.2, 13.2 |
| One cache: kube-apiserver's replay, from and until | 1.2 to 12.6 | 1.9 to 9.6 | Given up at 3.2 | 2.0 to 5.7 | Given up at 2.8 |
| Caches: the past | 18.4, 19.8, 19.8 | 14.3, 14.7, 14.7 | Lost | 8.4, 11.4, 11.4 | Lost |
| Caches: the pods' list, or the proof that they need none | 19.0, 21.7, 21.7 | 15.1, 16.3, 16.3 | 20.0, 20.4, 20.4 | 9.0, 15.2, 15.2 | 19.6, 33.3, 33.3 |
| Nodes: handshakes | 6.1, 11.5, 17.3 | 5.9, 11.1, 30.2 | 6.5, 10.6, 16.2 | 8.6, 17.5, 24.4 | 5.8, 13.2, 21.7 |
| Nodes: the watches that need no pods | 9.6, 12.5, 17.4 | 8.8, 11.6, 30.3 | 7.9, 11.0, 16.2 | 10.5, 18.1, 24.6 | 12.0, 26.8, 31.4 |
| Nodes: rights to secrets and config maps | 10.5, 14.2, 17.1 | 9.7, 14.1, 30.0 | 8.4, 10.6, 15.2 | 9.2, 16.1, 24.6 | 14.0, 26.8, 31.4 |
| Nodes: all watches open | 18.9, 19.4, 20.9 | 14.7, 15.3, 30.4 | 20.6, 21.6, 25.6 | 12.0, 18.2, 24.6 | 22.6, 38.5, 44.2 |
| **Nodes: fresh** | **19.2, 20.6, 27.0** | **14.9, 17.0, 30.4** | **21.6, 23.6, 28.3** | **14.5, 28.3, 30.7** | **23.4, 39.7, 44.2** |
| Their p99, and its ratio to the limit | 21.7; 6.2 | 28.1; 8.0 | 25.2 | 30.0; 8.6 | 40.4 |
| Add-ons: fresh | 21.3, 22.7, 27.1 | 17.2, 19.2, 31.7 | 22.7, 24.8, 28.5 | 18.5, 32.3, 56.5 | 23.8, 39.4, 56.6 |
| The last controller | 28.2 | 22.9 | 58.5 | **Two not within 180** | **The same** |
| Informers of pods that listed again, % | 0.02 | 1.7 | 100 | 0.06 | 100 |
| Writes: typical, p99, ms | 20, 193 | 20, 382 | 23, 365 | 25, 343 | 28, **3,146** |
| An administrator's gets: the same | 168, 5,946 | 75, 3,518 | 89, 4,573 | 99, 6,034 | 63, 11,735 |
| Lists of a namespace: the same | 568, 12,983 | 138, 10,493 | 270, 7,226 | 140, 6,417, and one failed | 108, 15,795, and one failed |
| Held back by the hosts: of the caches' cores; of the nodes' | 16%; 14% | 12%; 20% | 7%; 21% | 26%; 18% | 18%; 13% |

The last column is not a valid run, by its writes, and the one before it left two controllers stale. The first three are valid, though etcd refused 5,652 writes at first in the third.
**The goals of 1 s for an administrator's read and of 100 ms for the write p99 are missed in all.** The administrator's slowest lists are worse than 7cebea7a's 6 to 7 s.

| b2cd8188's first storm, until 90% were fresh: share of all cores | Computing | Sending | On disk | Held by the host | Waiting | Each sent, MB/s | What they waited for |
| --- | --- | --- | --- | --- | --- | --- | --- |
| etcd | 36% | 9% | 2% | 7% | 45% | 84 | Requests |
| kube-apiserver | 67% | 6% | 0% | 4% | 23% | 25 | Little: they were the busiest tier |
| Caches | 44% | 11% | 0% | 16% | 29% | 33 | The replay, and then the one cache that had it |
| Nodes | 33% | 7% | 0% | 14% | 46% | 2 | The caches |
| Controllers | 6% | 2% | 0% | 1% | 91% | 0 | The caches |

| That storm: a node's last informer waited, mean s | For a connection | For an answer | For its events | In pauses | Which it was |
| --- | --- | --- | --- | --- | --- |
| The first 90% | 4.1 | 13.4 | 0.4 | 0.7 | That of the pods |
| The last 10% | 5.5 | 12.9 | 1.9 | 0.8 | The same, 80% at two of the caches |
| The last 1% | 5.6 | 13.0 | 3.0 | 0.8 | The same. 43% were on one of the 20 machines of nodes |

**The critical path** is still the past. In that storm the replay ended at 12.6 s, the cache took it in at 14.1 and gave it at 14.6, and the others had it at 18.4. Half of the nodes were fresh 0.8 s later.
In both storms, all three kube-apiservers began to collect garbage between 4 and 9 s, and each took 8 to 10 s over it. They had copied 2.7 and 3.0 million objects for a past of 100,000.

**The last ones were last** for different reasons. In the second storm all of the last 1% were on one machine of nodes, whose host held back two thirds of its cores. That is the test's own tail, but we count it.
On e709cc4d they waited for [the link's pacer](bugs/stolen_host_paces_link_to_nothing.md), and dials stayed queued for the slow cache while two others idled. b2cd8188 has both fixes, and showed neither.

**A wrong guess:** that hopeless replays made the list slow after 60 s away. They went from 14.9 million copied objects to under 0.1, and the list took 15.1 s against 14.5. The p99 fell from 40 s to 25, but on other machines.

## A dead machine

A cache, a kube-apiserver and etcd's leader were cut off together, without a word. A fifth of the nodes had a connection to that cache. One run each, and **neither is valid,** by its writes.

| Seconds from the fault: half, 99% | e7c83dfe | b2cd8188 |
| --- | --- | --- |
| Nodes that were hit: told | 2.2, 2.6 | 2.1, 2.5 |
| They were first fresh | 3.3, 5.0 | 3.8, 10.4 |
| **All nodes: fresh to stay** | **22.8, 24.1** | **17.5, 21.2** |
| An informer's longest wait for a write, p99 | 39.2 | 6.2 |
| Write p99 | **12.4** | **14.0** |
| Requests that were refused | 266,837 | 25,667 |
| Informers that listed again, % | 0.09 | 0.03 |

The balancer does its part. The trouble begins 10 to 13 s after the fault, which is when the surviving kube-apiservers give up their connections to the dead member. Writes then take up to 15 or 21 s.
One member had 424 watchers that lagged at 15 s, among 500 where it had had 74. [They were our writer's](#whose-watches-stall-etcd).
On e7c83dfe all five caches also moved their feeds every 2 to 4 s, also to the dead member. On b2cd8188 they moved 13 times in all, and writes were quick again after 20 s.

**Twice the earlier builds took minutes to recover.** After that cut was healed, we restarted all caches on 5cbf8092 just as a new fleet began to sync, and 1,827 nodes were not fresh after 190 s, which ended that run.
And on e709cc4d a plain first sync took 161 s, while one member of etcd answered no probes and four caches were at their limit of 19,616 connections.
b2cd8188's four first syncs took 49 to 98 s with the controllers.

### Whose watches stall etcd

The last questions for these machines were: **whose watches stall etcd after a machine dies? Do the two stalls of minutes come back? What does an upgrade of kube-apiserver cost, and what are 0.8.0's figures beside 0.7.0's?**

**They are not the caches'.** The stall repeats with only etcd, three kube-apiservers and the writer, at 20,000 pods and 3,000 writes a second. One such run even had 424 lagging watchers among 505 at one member.

- **kube-apiserver starts it.** It has some 60 connections to each member, and gives those to the dead one up singly, from 11 s on and for over half a minute. Each watch then resumes at a survivor, tens of thousands of revisions back.
  While any watch lags, etcd decodes all revisions since the oldest one, under the lock that writes need, and gives each watch a thousand.
- **Our writer adds to it.** It repeats a write that has taken a second, and opens a watch to learn the revision of the first attempt. Those were the hundreds. With a get in their place, at most 7 watchers lagged.

| No caches: the slowest write from 10 s after the fault on, s | Runs |
| --- | --- |
| No kube-apiservers | 0.2, 0.1, 0.2, 0.6 |
| With them | 6.0; and with the get, 2.3 and 2.2 |
| And `--watch-progress-notify-interval=5s` on etcd, as kubeadm sets it | 4.7, 3.4, 4.9; and with the get, 3.3, 0.9 and 2.8 |

Each ran on one machine of 8 or 10 shared cores. Eight more runs there, and three on the larger machine, are left out because writes took seconds before the fault.

**A wrong guess** was that this interval would remove the stall, since quiet kinds' watches would resume from nearer. The busy kinds' are enough. **What removes it is to give each kube-apiserver only the member on its own machine,** as kubeadm's stacked layout does.
No survivor then has a watch at the dead member. Both columns have that interval, and 4e689641:

| Full size, seconds from the fault: half, 99% | `--etcd-servers` names all members | Only its own |
| --- | --- | --- |
| Nodes that were hit: their share; first fresh | 0.1%; 3.6, 4.3 | 20%; 3.2, 4.6 |
| All nodes' pods: fresh to stay | 17.9, 20.7 | 0, 4.1 |
| **All nodes: fresh to stay** | **18.9, 20.9** | **0, 22.5** |
| etcd's writes a second, before and from 14 s on | 6,400; 200 to 4,300 | No fall |
| The slowest write from 5 s on | 32.4 | 1.5 |
| An administrator's slowest list | Three failed | 1.4 |

In the first, the writer still had a backlog of 7 s at the fault, and the doomed cache had called itself sick and had almost no clients. In the second, 22 s is a second fault: another cache's link stalled for 2 s, and it sent its clients away.

A third run, on 6557f457 and with only its own member, hit 25% of the nodes. They were first fresh after 3.8 and 5.9 s, and **all nodes after 8.5 and 9.7.** Writes took under a second from 2 to 50 s after the fault.
Two nodes never counted as told, but they had every write before the cut was healed, so we think that the benchmark mistook their cache. That kept the run going, and after 114 s writes stalled for up to 16 s, which we did not trace.

### A machine's return

Twice we healed the cut, and restarted all caches for 3 s while a new fleet synced, on 4e689641.

- **With all members named, the fleet never synced.** All but 419 nodes were fresh within 33 s, before that restart took effect. But 172 waited for two minutes, and one node and the four controllers were not fresh after three.
  The returned kube-apiserver answered ever less. We found and fixed [a likely cause](bugs/unanswered_watch_stays_forwarded.md) for 171 of the nodes. The others are not traced.
- **With only its own member, 99% were fresh after 39 s,** and the controllers after 68.

**The sick member is kube-apiserver's doing too.** A minute after that second return, the returned member had one lagging watcher, spent its time in `syncWatchers`, and applied 200 writes a second. Five minutes later it was 1.1 million behind.
The watcher stayed while all caches were dead. It went when we killed that member's kube-apiserver, and the member then applied 5,500 a second.
Probably it is the watch of the pods. kube-apiserver needs a minute to list 400,000, and then watches from 300,000 revisions back. So **at this rate of writes a kube-apiserver may not be able to start** without disabling a member.

We ran a storm beside that member, with its kube-apiserver down and the other two out of memory. The past was lost, all informers of pods listed again, and 99% of the nodes were fresh after 63 s.
About 150 nodes and the controllers never counted as fresh: they held writes that the sick member had not acknowledged, so the ledger lacked them. Of six that we looked up, etcd had four and had since replaced two. That run ended before its check.

## An upgrade of kube-apiserver

One run of `relabel-haproxy` on 69bbad51, with **300 writes of pods a second** in place of 3,000, for the reason above. Each kube-apiserver was away for 90 to 120 s. All 280,004 informers ended with the right contents.

| Figure | Goal | Measured |
| --- | --- | --- |
| Informers that listed again: of pods; of endpoint slices; of the other seven kinds | Under 1% each | **5.3%; 3.4%;** none |
| A node's longest interruption: half, 99%, the last, s | 2 | **8.5, 17.4, 26.4** |
| The controllers': half, the last, s | 2 | **6.2, 55.3** |
| Write p99, ms | | 118 |

The pods move to the new build only when the last old process stops. One cache then listed them for 31 s, and found them equal. The others had the objects up to 15 s later. We did not trace the relists. 1.34 to 1.37 did not run at this size.

## The release

The load is the same, on 35 further machines. etcd has kubeadm's progress interval, and each kube-apiserver has only its own member, and `GOMEMLIMIT=30GiB`, since without a limit two ran out of memory. We did not count the limit again.
b4555431 has the servers of 0.8.0. 51a85c79 also has [successors for silent replay watches](ended-watches.md), which were then taken back, and 4e689641 is from before those. Each storm had a new fleet, and all 300,004 informers ended with the right contents.

| Seconds after the start: half, 90%, the last | b4555431 | Again | With a power cut | 4e689641 | 51a85c79 |
| --- | --- | --- | --- | --- | --- |
| Caches: the copy | 6.1, 11.9, 11.9 | 6.3, 19.9, 19.9 | 18.5, 23.8, 23.8 | 6.5, 13.2, 13.2 | 6.7, 35.8, 35.8 |
| Caches that replayed the whole past | 2 | 1 | 3 or more | 1 | 5 |
| Caches: the past | 16.6, 17.1, 17.1, and short at one | 13.6, 19.6, 19.6 | Short | 16.8, 17.6, 17.6, and short | Whole at one |
| Caches: the pods' list, or the proof that they need none | 13.9, 30.2, 30.2 | 13.7, 22.6, 22.6 | 38.2, 73.5, 73.5 | 17.4, 19.6, 19.6 | 59.4, 78.5, 78.5 |
| Nodes: handshakes | 5.6, 10.1, 14.2 | 6.0, 10.5, 13.7 | 5.8, 10.5, 15.7 | 5.8, 10.3, 15.3 | 5.6, 11.0, 16.4 |
| Nodes: the watches that need no pods | 7.9, 10.5, 14.5 | 9.1, 10.9, 14.2 | 9.0, 27.3, 31.4 | 8.5, 11.9, 15.5 | 9.5, 11.7, 23.1 |
| Nodes: rights to secrets and config maps | 9.1, 13.3, 13.6 | 9.9, 10.6, 15.1 | 20.3, 26.6, 30.2 | 9.1, 12.3, 15.0 | 9.3, 11.6, 21.8 |
| Nodes: all watches open | 13.7, 31.1, 32.0 | 13.4, 14.0, 15.5 | 39.4, 58.9, 95.7 | 17.3, 21.2, 28.9 | 60.3, 81.0, 83.6 |
| **Nodes: fresh** | **14.6, 31.7, 33.0** | **13.6, 14.6, 16.6** | **40.3, 59.0, 95.7** | **17.4, 21.3, 29.0** | **61.4, 82.4, 83.9** |
| Their p99, and its ratio to the limit | 32.4; 9.3 | 15.8; 4.5 | 62.4; 18 | 24.6; 7.0 | 83.7; 24 |
| Add-ons: fresh | 17.1, 32.2, 33.4 | 15.7, 17.0, 18.1 | 54.6, 59.1, 95.8 | 19.2, 21.3, 22.8 | 62.0, 82.6, 84.9 |
| The last controller | 22.8 | 25.3 | 135.9 | 26.6 | 131.9 |
| Informers of pods that listed again, % | 16 | 0.4 | 79 | 18 | 85 |
| Objects that kube-apiserver copied, millions | 4.5 | 2.4 | 7.5 | 2.8 | 10.8 |
| Writes: typical, p99, ms | 25, 360 | 18, 466 | 43, **6,242** | 56, 780 | 19, 241 |
| An administrator's gets: the same | 90, 6,582, and one failed | 123, 2,178 | 88, 9,139, and some failed | 188, 6,468 | 69, 6,020 |
| Lists of a namespace: the same | 1,963, 9,485 | 250, 12,003 | 1,250, 12,539, and some failed | 909, 12,695 | 602, 12,498 |
| Held back by the hosts: of the caches' cores; of the nodes' | 8%; 16% | 11%; 15% | | 8%; 15% | 22%; 20% |

The power failed 3 s after the start. The leader lost what it had not synced of its log, was started 5 s later, and answered after 80 to 90 s. A second member was 60,000 writes behind even before the cut. By its writes, that run is not valid.
69bbad51, which also has those successors, took 71.7 s, with a write p99 of 3.3 s and one member's host holding back 65% of its cores. We cannot say whether the successors made those two storms worse.

**0.7.0 ran once on the same machines,** with its own file for HAProxy. Half of the nodes were fresh after 95.7 s and 99% after **119.0,** and the last controller after 147.8. All informers of pods listed again, and all ended right.
Its write p99 was 6.0 s, so that run is not valid either. Its first sync took 158 s, where b4555431's took 49 to 113.

| b4555431's second storm, until 90% were fresh: share of all cores | Computing | Sending | On disk | Held by the host | Waiting | Each sent, MB/s | What they waited for |
| --- | --- | --- | --- | --- | --- | --- | --- |
| etcd | 42% | 10% | 4% | 5% | 39% | 89 | Requests |
| kube-apiserver | 76% | 5% | 0% | 3% | 16% | 23 | Little: they were the busiest tier |
| Caches | 50% | 12% | 0% | 11% | 27% | 39 | The replay, and then the one cache that had it |
| Nodes | 37% | 8% | 0% | 15% | 40% | 3 | The caches |
| Controllers | 13% | 3% | 0% | 13% | 72% | 0 | The caches |

| That storm: a node's last informer waited, mean s | For a connection | For an answer | For its events | In pauses | Which it was |
| --- | --- | --- | --- | --- | --- |
| The first 90% | 4.4 | 7.0 | 0.7 | 0.6 | That of the pods, in 80% |
| The last 10% | 4.8 | 8.4 | 1.5 | 0.7 | The same, two thirds at one cache |
| The last 1% | 5.2 | 7.9 | 2.1 | 0.7 | 98% at that cache |

**The last ones were last** because they waited for others. In the first storm all of the last 10% were at one cache. It got no answer in time from the cache that was replaying, replayed by itself 5 s later, and by then kube-apiserver had forgotten 20,000 revisions.

**The cliff.** 30 s of writes and the caches' start are 97,000 changes, and kube-apiserver keeps 102,400. In 51a85c79's storm the pods were also 2.5 s late at the kill. The first cache read the missing part from etcd, and had it after 12 s.
But 2 s earlier it had told the others that the past was lost, since they asked for a little more than any client needed. Four then replayed by themselves, and kept all kube-apiservers saturated for over 40 s. 0.8.0 still has that rule.

## What stands in the way

| Obstacle | The measurement |
| --- | --- |
| **A cache that is refused the past, or gets no answer, replays it by itself** | With one replay, 16 and 25 s. With two, 32 s. With more, 62 to 84 |
| **The replay costs kube-apiserver about 25 times its own size** | 2.4 million objects copied for one, in 4.8 s. The kube-apiservers had 16% of their cores left |
| The past is handed on only once it is whole | 5 to 7 s from the end of the replay until the healthy caches have it |
| Handshakes | Seven for a node, and 90% have finished at 10 s. Nodes would not be fresh before that even with no past to wait for |
| The copy is at two to three times its limit | 6.1 to 6.3 s against 2.5 |
| After a longer outage, the one list | 15 s of the 25, on b2cd8188 |
| A watch of kube-apiserver that resumes far back disables a member of etcd | 200 writes a second in place of 5,500 |

The first three would go if the past came from something that outlives the caches, or were shown without kube-apiserver. Even then the handshakes would miss the goal by a little, on these machines.

## On one machine

`scripts/release-figures` on 32 quiet cores. The builds took turns. With a range, a figure is the median of three runs, and otherwise one run.

| Row | Figure | 0.7.0 | Newer | Build |
| --- | --- | --- | --- | --- |
| `capped` | Nodes' p99, s | 17.6 (17.3–18.3) | 8.3 (7.4–9.6) | ba3a3508 |
| | The controller, s | 17.9 (17.1–17.9) | 13.5 (11.7–14.2) | |
| | Copies that etcd sent | 3.85 (3.84–3.85) | 1.35 (1.34–1.39) | |
| | Write p99, ms | 122 (97–159) | **150** (148–172) | |
| | An administrator's slowest list, s | 2.0 (1.7–2.2) | **3.1** (1.4–3.6) | |
| | The caches' cores with no fault | 2.93 (2.84–2.93) | 2.79 (2.74–2.91) | |
| `relabel` | Informers that listed again, %; p99 interruption, s | Not run | 0.00; 2.95 | ba3a3508 |
| | Informers of pods that listed again, % | | 14.7 | 3bc84a2e |
| `real-pinned` | Resume; relist, s | 33.3; 28.6 | 8.0; 21.6 | 3bc84a2e |
| `dead-machine` | Nodes fresh: median, p99, last, s | 0, 36.0, 37.5 | **6.9**, 8.9, 25.4 | 3bc84a2e |
| | Informers that listed again, %; write p99, ms | 0.00; 1,106 | 0.13; 1,111 | |
| `calm-1000` | Cores of the caches; of all tiers | 0.76; 3.27 | 0.72; 3.10 | 3bc84a2e |
| `10gb` | Resume: agents, controllers, s | 0.51, 1.27 | 0.49, 1.24 | 3bc84a2e |
| | Relist, likewise | 4.3, 22.5 | 3.5, 18.7 | |
| | Cores with no fault: caches, stores | 7.7, 7.9 | **8.6**, 6.1 | |
| `stock` | Nodes' p99, s | 6.9 (5.6–9.9) | 6.9 (6.3–7.0) | 001485e9 |
| | Handshakes for a node | 7.5 (6.1–9.4) | **9.8** (8.5–10.0) | |
| | The caches' core-seconds | 56 (49–82) | 59 (56–61) | |
| | Nodes' p99, s; handshakes | | 7.0; 6.0 | 1926f04b |
| `outage` | Nodes' p99; the controller, s | 12.1; 15.9 | 10.6; **16.8** | 1926f04b |
| | Write p99, ms; an administrator's slowest list, s | 132; 2.4 | **193; 5.0** | |
| `caches-away-60` | Nodes' p99; the controller, s | 36.4; 46.9 | 22.4; 36.6 | 1926f04b |
| | Informers of pods that listed again, % | 17 | **100** | |
| | Write p99, ms; lists at kube-apiserver | 1,963, so not valid; 30,310 | 122; 446 | |
| `upgrade` | p99 interruption, s; informers that listed again | Not run | 5.2; only those of CSI drivers, whose form changed | 1926f04b |
| `writes` | A second: flat out; a crowd | 34,791; 70,684 | 41,814; 77,439 | 001485e9 |

`capped` ran again on c6199aac, in turn with 0.7.0, but time allowed it only two runs. The host delayed 0.7.0's first two runs and c6199aac's second. Our limit of 260 s ended 0.7.0's first after its figures were out, so that one may not have been checked.

| `capped`, each run | 0.7.0 | c6199aac |
| --- | --- | --- |
| Nodes' p99, s | 18.5, 23.0, 17.6 | 9.5, 7.8 |
| The controller, s | 23.0, 27.1, 17.6 | 13.8, 11.9 |
| Write p99, ms | 159, 200, 83 | 189, 89 |
| An administrator's slowest list, s | 2.7, 4.4, 3.9 | 2.9, 1.4 |
| Copies that etcd sent | 3.82, 3.93, 3.85 | 1.36, 1.37 |

That is no change from ba3a3508. `real-pinned` and `10gb` were not repeated. `ten-million`, `six-caches`, `join`, `frozen-machine`, `footprint` and `all-away` were not run on quiet cores.
