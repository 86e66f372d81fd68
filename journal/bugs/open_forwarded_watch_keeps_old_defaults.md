# An informer keeps the old defaults if its watch is being forwarded when an upgrade ends

Status: fixed.

**Found by** a model tester of caches in front of kube-apiserver.

**How it showed.** The manual says that informers relist once the last cache has left the last old kube-apiserver. An informer left the stopping cache for another, where one slow access review had its watch forwarded. It then returned to memory with no 410, and kept a stateful set without the new default. It takes an operator's step (other feature gates) and one review of over 2 s. It showed in 2 of 2 runs, and not in the control. 0.6.0 has it too.

**Cause.** A forwarded watch is held to the record of defaults only when it begins (`crates/gateway/src/gateway/dispatch.rs:161`). It stays open when the old defaults end, and its next event takes the client past that revision.

**Fix.** A forwarded watch gets an event only once the cache has itself reached that revision, and has found the resource's [floor](../floors.md) no higher than when the watch began. Otherwise it ends cleanly, and its resume gets 410.

**Test.** `an_open_watch_ends_before_a_floor_that_kube_apiserver_passes_sooner_than_the_cache` in `crates/gateway`, and `bugs/scripts/open_forwarded_watch_keeps_old_defaults.py`.

**Cost.** A forwarded event may wait for a probe of etcd. A cache that has lost etcd forwards no newer events of the resources in it.
