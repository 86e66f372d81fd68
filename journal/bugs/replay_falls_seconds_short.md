# In front of kube-apiserver, every informer of pods lists again after an outage that its watch cache still covered

Status: fixed.

**Found by** a run of [20,000 stock nodes](../kubernetes-at-full-size.md).

**How it showed.** The caches were away for 30 s, and kube-apiserver keeps 34 s of those writes. Yet 20,004 informers got 410, and the controllers' lists took minutes.

**Cause.** The replay began 3.5 s after the cache did, and then lost about as much again in chasing the watch cache's end. Nobody else was asked for what a full watch cache had dropped.

**Fix.** The replay begins as soon as the kind is located, and aims ahead by what the watch cache forgets between two attempts. etcd names [a gap that remains](../one-replay.md#the-gap).

**Test.** `the_third_watch_catches_the_end_of_a_watch_cache_that_goes_on_forgetting`, and the third case of `TestGatewayResumesAfterALongOutage`. The early start shows only in runs under load.
