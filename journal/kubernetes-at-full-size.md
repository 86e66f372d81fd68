# Kubernetes at full size

## The questions for more machines

1. **Do 8,000 stock nodes with 400,000 pods and 3,000 writes a second resume within 5 s after an outage of 30 s?**
2. **Does stock Kubernetes carry 20,000 nodes behind the caches,** through that outage, with one slow cache and an add-on on every node?

One machine of 32 cores and 128 GB cannot say. A third of the first set-up (one each of etcd, kube-apiserver and cache, and 2,000 nodes) took 40 GB and
11 to 16 cores before the restart. Each kube-apiserver holds 12.6 GB of live objects, and a node's informers take 7 MB. So the first needs about 140 GB, and the second 300.
