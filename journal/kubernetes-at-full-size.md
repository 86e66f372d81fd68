# Kubernetes at full size

**Result.** After an outage of 30 s at peak load, 8,000 stock nodes were fresh in 16 s and 20,000 in 26 s, where before not even 2,000 recovered. **Both goals of time are missed** (5 and 10 s), and **no run of 20,000 nodes is valid:**
in the second a slow cache [stalled](bugs/slow_gateway_never_catches_up.md), and the check failed. Its likely cause is mended, which has not run at that size since.

## The questions for more machines

1. **Do 8,000 stock nodes with 400,000 pods and 3,000 writes a second resume within 5 s after an outage of 30 s?**
2. **Does stock Kubernetes carry 20,000 nodes behind the caches,** through that outage, with one slow cache and an add-on on every node?

One machine of 32 cores and 128 GB cannot say. A third of the first set-up (one each of etcd, kube-apiserver and cache, and 2,000 nodes) took 40 GB and
11 to 16 cores before the restart. Each kube-apiserver holds 12.6 GB of live objects, and a node's informers take 7 MB. So the first needs about 140 GB, and the second 300.

## The runs

`compat/bench nodes` [between machines](../compat/README.md#between-machines), with Kubernetes 1.37, etcd 3.7 and 400,000 pods of 3.2 KB. Three etcds, three kube-apiservers and each cache had a virtual machine of 8 cores and 32 GB.
So had each 2,000 or 2,500 nodes, with a HAProxy for each 500. The network's tunnels took about 0.6 of a machine's cores. The builds were optimized without LTO, and were the named commits before they were rebased. Each column is one run.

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

Behind HAProxy no informer was backing off when the caches returned, so leaving the backoff out changes none of these times. The add-on followed its own node's pods. One that lists all pods (`-add-on all`) has not run.

- **The third run** lost its figures because etcd refused a write as "too many requests", which the writer now sends again.
- **In the fourth,** the restart itself caused one 410. The other 4,070 came two minutes later, from the slow cache's stall. So did the last nodes, and probably the slow writes. The check stopped at the first informer that lacked a write after 90 s.
  That cache was then holding resumes for a past of 127,000 unfetched versions, which would explain it. **We did not prove that the informer was only late.** The caches also moved 124,000 connections in that run, for a fleet of 60,000.
- On one machine, with 500 nodes and 40,000 pods, **an outage of 60 s** made all informers of pods relist. The nodes were fresh after 14.4 s, and right.

## Where the time goes, and the floor

| Seconds after the start, slow cache aside | 8,000 nodes | 20,000 nodes | Bound by |
| --- | --- | --- | --- |
| Handshakes and quiet kinds | 5 to 7 | 10 to 13 | The clients' machines, at 7.5 of 8 cores |
| The copy of etcd, which rights to secrets need | 6 to 8.6 | 10.6 to 14.2 | 1.3 GB for each cache. Each member sent 150 to 240 MB/s, with 3 streams as with 6, on 3 to 4 of its cores |
| The first cache has the pods' past | 9.5 | 8.7 to 12.6 | [kube-apiserver](one-replay.md), then the replaced versions from etcd |
| The others have it | 13 | 15 to 18 | The same reads of etcd |
| Nodes fresh | 16.3 | 25.8 | Clients decoding 100,000 events, and then the add-ons' lists |

So with this design the copy alone is above each goal. Only two things would go below it, and neither was built: a right to a secret that needs no copy of the pods, and one copy that the caches share compressed.
The past would then have to come with its replaced versions. A cache's own profile is flat, and its machine was 44% idle in the first ten seconds.

## What each change gained

| Change | Before | After | Measured on |
| --- | --- | --- | --- |
| [One replay](one-replay.md), and its limits | Not fresh after 85 s, with a third of the set-up | See there | |
| [No list](comparisons-in-the-store.md) | 16 to 25 s for the pods' list | None | Six caches |
| A note of where to cut the copy | Kinds began 1.4 s after the start, with 40,000 pods, and 2.6 s with 150,000, where writes waited 1.2 s | 0.7 s with 40,000 | One machine |
| The copy gives way to nothing | 16 s in a storm, against 4 s alone | 6 to 8.6 s | One machine; between machines. No pair |
| A person's list of a namespace is forwarded after 0.5 s | 16 and 28 s | 5 and 6 s, and 1.0 on one machine | Different runs |
| Reads wait 25 s for the copy and the past, not 10 | | | Not by itself |

etcd counts the rest of a range for every page, under the lock that writes need. A starting cache's survey of the keys therefore stalled writes, probes and the start of every kind. Caches now keep the cuts in a key. A standalone cache on etcd still surveys.

## A repeat after the fixes

**The fifth run** repeated the fourth, with release build d8582f5c. **It is not valid either.** Its budget ended it 190 s after the restart, before the check, so **whether any informer was wrong remains unknown.**

| | Fourth | Fifth |
| --- | --- | --- |
| Last node and add-on fresh, s | 168 | 35 to 45 |
| Controllers fresh, s | 25 | Two of four not by 161 |
| Answers of 410 | 4,071 | 20,006 |
| Slow cache's pods started over, s | 149 | 67 |

- **The stall is shorter, but not gone.** The slow cache had no state of pods for 70 s, though it sent no 410. Probably its history lagged, doing without a list timed out after 30 s, and the backlog passed 1 GiB before the list came. That is inferred from the code; why it lagged is unknown.
- **All informers of pods had to relist,** by the count: 20,004 got `sparing_etcd`. The replay fell about 3 s short; kube-apiserver keeps only 34 s of these writes. So long resumes went untested. The relisting controllers saturated their machines.

**The next question,** for the same machines: with [the gap](one-replay.md#the-gap) and the stall mended, does every informer resume and hold what was written? Both faults showed only at this size.
And for 8,000 nodes: what do outages of 2, 30, 37 and 60 s cost? The gap has run only with 20,000 pods, since 400,000 do not fit one machine.
