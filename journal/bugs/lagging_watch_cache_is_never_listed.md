# With only the API, a quiet kind never comes from memory if kube-apiserver asks etcd for no progress

Status: open.

**Found by** a model tester.

**How it showed.** On 1.33 with `ConsistentListFromCache` off, and on 1.34 with etcd 3.4.16, no list of a quiet kind came from memory in 40 s. They were forwarded, and a few got 429. 0.7.0 served them.

**Cause.** From 1.33 on, a first list [waits for the watch cache](list_from_stuck_watch_cache.md) to pass its revision. There it stays at the kind's last change until etcd reports progress by itself.

**Test.** `bugs/scripts/lagging_watch_cache_is_never_listed.py`, which is expected to fail.
