# Kubernetes at full size

**Result.** Stock Kubernetes carries 20,000 nodes behind the caches. In two storms on a release build, all 300,004 informers held what was written. Under 1% relisted, and the controllers were fresh within 30 s.
**The nodes took 27 s against a goal of 10, and an administrator's slowest read 5 and 12 s against 1.** 8,000 nodes took 14 s against 5. The copy of etcd alone takes about as long as the goal allows, and a slow cache sets the p99.

[Later runs](where-the-time-goes.md) found that the past sets the time, and not the copy.

## The questions for more machines

1. **Do 8,000 stock nodes with 400,000 pods and 3,000 writes a second resume within 5 s after an outage of 30 s?**
2. **Does stock Kubernetes carry 20,000 nodes behind the caches,** through that outage, with one slow cache and an add-on on every node?

One machine of 32 cores and 128 GB cannot say. A third of the first set-up (one each of etcd, kube-apiserver and cache, and 2,000 nodes) took 40 GB and
11 to 16 cores before the restart. Each kube-apiserver holds 12.6 GB of live objects, and a node's informers take 7 MB. So the first needs about 140 GB, and the second 300.

## The runs

`compat/bench nodes` [between machines](../compat/README.md#between-machines), with Kubernetes 1.37, etcd 3.7 and 400,000 pods of 3.2 KB. Three etcds, three kube-apiservers and each cache had a virtual machine of 8 cores and 32 GB.
So had each 2,000 or 2,500 nodes, with a HAProxy for each 500. The network's tunnels took about 0.6 of a machine's cores.
The storm of 20,000 has six caches, of which one runs for only a quarter of the time, four controllers, and an add-on on every node that follows that node's pods. One that lists all pods (`-add-on all`) has not run at this size.

| 20,000 nodes | Sixth run | Seventh | Eighth, on the same machines | Goal |
| --- | --- | --- | --- | --- |
| Build | 4926b721, without LTO | dd824016, release | The same | |
| Informers that were wrong, or stayed behind | 0 | 0 | 0 | 0 |
| Nodes fresh: median, p99, last, s | 17.3, 24.8, 25.9 | 15.1, 27.0, 27.2 | 16.5, 27.0, 30.9 | 10 |
| Last controller, s | 25.1 | 21.0 | 28.4 | 30 |
| Add-ons: median, p99, s | 15.4, 23.0 | 15.0, 25.7 | 17.6, 23.0 | |
| Informers that relisted, and those of pods, % | 0.01, 0.01 | 0.40, 0.10 | 0.09, 0.11 | 1 |
| Administrator's gets: median, slowest, s | 0.07, 2.7 | 0.07, 12.5 | 0.06, 3.5 | 1 |
| The same for lists | 1.07, 5.7 | 0.18, 12.2 | 0.30, 5.0 | 1 |
| Writes from the start until fresh: p99, slowest, ms | 1,255, 2,309. etcd refused 2,276 at first | 664, 1,086 | 556, 1,034 | 100 |

Behind HAProxy no informer was backing off when the caches returned, so leaving the backoff out changes none of these times. From the sixth run on, each two controllers had 7 cores and 28 GB. With 5 and 20 they had run at their limit of memory.

| 8,000 nodes and 3 caches, on 4926b721: outage, s | 2 | 30 | 36 | 60 |
| --- | --- | --- | --- | --- |
| Nodes fresh: median, p99, s | About 10; lost | 12.8, 14.3 | 34.1, 36.6 | 24.5, 29.0 |
| Informers of pods that relisted, % | 0.03 | 0.00 | 0.00 | 100 |
| Writes: p99, slowest, ms | Lost | 90, 223 | 1,370, 1,804 | 237, 660 |

All 112,000 informers were right each time. After 36 s the fleet resumed through a gap, which is slower for nodes than the relist after 60.
**The run with 2 s has no p99.** By the caches' logs, the benchmark noticed their return 1.4 s late. 415 nodes never counted as fresh, probably because one of their watches had opened before that moment. The benchmark is mended, but that run was not repeated.

## Every relist

| Cause, from the clients' logs and the caches' counts | Sixth | Seventh | Eighth |
| --- | --- | --- | --- |
| Go reported a lost connection as ["force closed"](stock-clients.md) or as a broken pipe, which client-go does not retry | 20 | 203 | 206 |
| Go put a request on a connection that had been closed before its first use | 14 | 0 | 35 |
| A watch ended within a second, with no event | 0 | 6 | 3 |
| 410 | 0 | 919 | 0 |

**The 410s are our fault, and it is not mended.** The slow cache gave up on a kube-apiserver while it replayed the endpoint slices, and the replay came back empty. The cache takes that for a watch cache which has forgotten,
and never asks again. By then the distance was too long for etcd. A replay that got no answer should be tried again.

**Late writes.** An informer is fresh once it has all that was written before it asked. For later writes, the longest wait was 6.9 and 8.4 s in the last two runs, and each cache's median was under 0.4 s.
We did not trace those one by one. At times several caches together waited for kube-apiserver to show 2 to 4 s of writes, the slow one for 5, and the clients' machines were saturated.

## Where the time goes, and the floor

| Seconds after the start, in the last two runs | | Bound by |
| --- | --- | --- |
| One cache has replayed the pods | 4.8 and 7.0 | [kube-apiserver](one-replay.md) |
| The copy of etcd, which rights to secrets need | 8.3 to 12.8 | 1.3 GB for each cache. In earlier runs each member sent 150 to 240 MB/s, with 3 streams as with 6, on 3 to 4 of its cores |
| The other caches have the pods' past | 12.9 to 17.3 | The replaced versions from etcd, read by the first cache and then by each other one |
| The median node | 15.1 and 16.5 | That, and the clients' machines, at 7 of 8 cores from the fourth second on. A node made nine handshakes |
| The slow cache has its copy, and the past | 25 and 28; 18 and 21 to 30 | Its processor |
| p99 | 27.0 | The slow cache. It called itself sick within 2 s, but in the seventh run about 1,000 nodes still waited there at 19 s |

So with this design the floor is the copy. Only two things would go below it, and neither was built: a right to a secret that needs no copy of the pods, and one copy that the caches share compressed.
The past would then have to come with its replaced versions. Up to ten seconds of the p99 would go if a sick cache sent away the reads that it is holding.

A cache's own profile is flat. In the first ten seconds its machine was 23% idle, and spent 15% on handshakes, 12% on the tunnels and 10% on clearing new pages.
In both runs the slow writes were those of the first four seconds, as the six copies began. We have not found what held etcd up. The caches read no older events from it.

## The earlier runs

None of the three with 20,000 nodes was valid. The builds were optimized without LTO, and were the named commits before they were rebased.

| | 8,000 nodes, 3 caches | The same | 20,000 nodes, 6 caches, the storm | The same | Goals |
| --- | --- | --- | --- | --- | --- |
| Build | 1c53032d | That, with three watches at once and three streams for the copy | 705dba99 | 3a50045c, with a smaller margin | |
| Nodes fresh: median, p99, last, s | 26.6, 29.2, 30.1 | 13.6, 16.3, 16.5 | Lost | 18.5, 25.8, 168 | 5; 10 |
| Last controller, s | | | About 115; one seems to have relisted | 25.0 | 30 |
| Add-ons: median, p99, s | | | Lost | 20.9, 140 | |
| Informers that relisted, and those of pods, % | 0.03, 0.03 | 0.08, 0.11 | 0.3 and 4 got 410 | 0.62, 7.9 | 1 |
| Write p99 from the start until fresh, ms | 86 | 105 | Lost | 617 | 100 |
| Administrator's slowest get and list, s | 1.3, 27.7 | 1.3, 15.7 | 3.6, 5.1 | 4.3, 6.1 (medians 0.1) | 1 |
| Every informer's contents | Right | Right | Not checked | **One was behind** | |

- **The third run** lost its figures because etcd refused a write as "too many requests", which the writer now sends again.
- **In the fourth,** the restart itself caused one 410. The other 4,070 came two minutes later, from the slow cache's stall. So did the last nodes, and probably the slow writes. The check stopped at the first informer that lacked a write after 90 s.
  That cache was then holding resumes for a past of 127,000 unfetched versions, which would explain it. **We did not prove that the informer was only late.** The caches also moved 124,000 connections in that run, for a fleet of 60,000.
  It has not recurred. Before the release of 0.8.0, four more runs at full size checked each of 280,000 to 300,000 informers, and none lacked a write. That is no proof, so it stays a known issue.
- **The fifth** repeated the fourth with release build d8582f5c, and its budget ended it before the check. The slow cache [had no pods for 70 s](a-kind-that-lags.md). The replay [fell 3 s short](bugs/replay_falls_seconds_short.md),
  so 20,004 informers relisted. The nodes were fresh after 35 to 45 s, and two controllers not by 161.

## What each change gained

| Change | Before | After | Measured on |
| --- | --- | --- | --- |
| [One replay](one-replay.md), and its limits | Not fresh after 85 s, with a third of the set-up | See there | |
| [No list](comparisons-in-the-store.md) | 16 to 25 s for the pods' list | None | Six caches |
| A note of where to cut the copy | Kinds began 1.4 s after the start, with 40,000 pods, and 2.6 s with 150,000, where writes waited 1.2 s | 0.7 s with 40,000 | One machine |
| The copy gives way to nothing | 16 s in a storm, against 4 s alone | 6 to 8.6 s | One machine; between machines. No pair |
| A person's list of a namespace is forwarded after 0.5 s | 16 and 28 s | 5 and 6 s, and 1.0 on one machine | Different runs |
| [The replay begins before the history](one-replay.md#fitting-into-34-s) | At 3.1 and 3.5 s | At 0.7 to 1.0 s. None of four outages of 30 s then needed etcd | Between machines |
| Other caches ask for the past with no margin | | **A loss** of 1 to 3.4 s for their oldest clients, who need a second request. With a margin, a near miss would stall etcd for nobody | The same |
| Reads wait 25 s for the copy and the past, not 10 | | | Not by itself |

etcd counts the rest of a range for every page, under the lock that writes need. A starting cache's survey of the keys therefore stalled writes, probes and the start of every kind. Caches now keep the cuts in a key. A standalone cache on etcd still surveys.
