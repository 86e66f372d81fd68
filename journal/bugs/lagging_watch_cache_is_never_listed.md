# With only the API, a quiet kind never came from memory if kube-apiserver asks etcd for no progress

Status: fixed.

**Found by** a model tester.

**How it showed.** On 1.33 with `ConsistentListFromCache` off, and on 1.34 with etcd 3.4.16, no list of a quiet kind came from memory in 40 s. They were forwarded, and a few got 429. 0.7.0 served them.

**Cause.** From 1.33 on, a first list [waited for the watch cache](list_from_stuck_watch_cache.md) to pass its revision. There it stays at the kind's last change until etcd reports progress by itself.

**Fix.** A watch cache can list a part of a revision only while it is at that very one. So a list is also taken if the watch cache was below its revision both before and after it, since etcd has then answered.
A replay from a watch cache that is below the end of its range goes by [its own rule](replay_opens_inside_revision.md).

**What is left,** by reading. If such a cluster's long watch moves at the kind's last change, the watch cache rests at exactly that revision. The comparison then fails until etcd reports progress or the kind changes, and after 30 s watchers get 410.

**Test.** `bugs/scripts/lagging_watch_cache_is_never_listed.py`, in CI, which fails without the fix.
