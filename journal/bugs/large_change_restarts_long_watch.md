# With only the API, a change that takes over a second to arrive stops its resource for 30 s, and then gives its watchers 410

Status: fixed.

**Found by** a model tester of caches in front of kube-apiserver.

**How it showed.** The manual says that informers resume after a kube-apiserver freezes. Each connection of a cache carried 600 KB/s, that of its long watch
stopped, and a config map of 900 KB was written. The cache opened its long watch 28 or 29 times and never took the change in. Its watcher then got 410.
It showed in 3 of 3 runs, on 1.34 and 1.37, and not with a config map of 100 KB.

**Cause.** `crates/gateway/src/kinds/reflector/feed.rs:110` counts only a whole event as progress. Once a short watch has shown the change, each new long watch
is dropped after twice `STALL`, which is 1 s, although bytes are arriving. After `PATIENCE` the run ends. By reading, a busy kube-apiserver that needs over a
second for a new watch's first event has the same effect.

**Fix.** Bytes that arrive count as progress. The silence after which the watch moves also doubles, from 1 s to 8 s, while moves follow each other.

**Cost.** A second frozen kube-apiserver within 30 s is left later.

**Test.** `TestManagedClusterTrustsNoConnectionForAnother` ("a large change arrives slowly"), which fails on 0.6.0, and `bugs/scripts/large_change_restarts_long_watch.py`.
