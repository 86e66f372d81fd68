# A cold start with only the API

**Result.** With 100,000 pods, 2,000 writes a second and a kube-apiserver 1.34 that had just started, 2,000 agents are fresh after **15, 16 and 41 s**. Before, they were not within the 62 s that the load waits.
One list took 5, 7 and 11.5 s in those runs, so the goal of twice that is still missed. The decision stands.

All runs had six cores of a machine at a load of 55 to 135, for etcd, kube-apiserver, two caches and the clients. The new build had no LTO. kube-apiserver was held to 4 GB. With no readers it kept within 150 revisions of etcd.

## Three loops

| Loop | How we knew | Now |
| --- | --- | --- |
| Its watch cache lags, so reads get no proof and are forwarded. Each waits 3 s there, and then 1.34 reads all pods from etcd for one node's list | etcd grew from 0.4 to 7 GB, and its writes stalled | While probes are slow, a late read of a large kind gets 429. A slow probe keeps its connection if that answers other requests |
| A resume from just before the cache's start costs a second full list, for the versions that a hundred changes replaced | It took 19 and 45 s | If they are under a hundredth of the kind, they are fetched by name on one checked connection |
| **kube-apiserver ends the long watch, and each new one costs a list.** A young watch cache lets only 10 events queue behind a watch. The next watch begins behind, and is ended before it has caught up | Its log had 18 long watches and 222 short ones in 28 s, and six full lists | A busy kind gets a short watch every 4 s on a connection, in place of every 0.9. A watch that ends before the first list begins the run anew, up to eight times |

The first two changes alone gained nothing that the agents saw: etcd stayed at 0.6 GB, but the watch cache fell 35 s behind. **Our first guess, that forwarding was the whole cause, was wrong.** The two parts of the third were not measured apart.

## What is left

The false starts took 6 s of the best run. After the first list, each watch that kube-apiserver ends still costs a comparison.
Reopening it on the same connection with no comparison would remove both. But that watch could [open inside a revision](bugs/watch_inside_revision_loses_its_rest.md), and [one connection has led to several processes](bugs/http_balancer_hides_other_defaults.md) before, so we did not try.
For the same reason this mode lists on one connection, and not [at once](listing-at-once.md).
