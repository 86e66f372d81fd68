# With only the API, a cache that can open no new connection stays ready, and its watchers get no more changes

Status: fixed.

**Found by** a model tester of caches in front of kube-apiserver.

**How it showed.** The manual says that a cache with no proof of freshness fails `/readyz` after 3 s, and ends its watches after 10 s so that they resume
elsewhere. A cache lost the connection of its long watch while the balancer closed every new one, and its other open connections went on working. Its watcher
then got only bookmarks, and never the config map that had been written. The watch was not ended, and `/readyz` gave 200 throughout. It showed in 3 of 3 runs,
on 1.34 and 1.37, for 50 s and once for 150 s. With new connections allowed, it passed.

**Cause.** The health check uses an open connection, so it passes. The feed would give up after 30 s, but `crates/gateway/src/kinds/reflector/feed.rs:64` starts
that time afresh whenever no server is ready, and the feed's own failed dial has just cleared `is_ready` (`crates/gateway/src/apiservers/server.rs:478`).
The failed heartbeats of `crates/cache/src/gateway/reflected/follower.rs` neither fail `/readyz` nor end a watch.

**Fix.** The feed's 30 s start afresh only while the health checks fail, and not after its own failed dial. Then the kind's watchers get 410.

**Cost.** Watchers go without changes for those 30 s, and then list again. The cache stays ready, since it can still forward.

**Test.** `TestManagedClusterTrustsNoConnectionForAnother` ("new connections are refused"), which fails on 0.6.0, and `bugs/scripts/refused_dials_silence_watchers.py`.
