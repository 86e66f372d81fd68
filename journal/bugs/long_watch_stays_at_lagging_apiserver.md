# Long watch stays at lagging apiserver

Status: fixed.

**Found by** a model tester of caches with only the Kubernetes API.

**How it showed.** The cache keeps a busy resource's watch there. Every consistent list waits 5 s and is forwarded, watchers stay 7 s behind, and the cache is ready, with a healthy kube-apiserver at hand. It takes an ordinary fault (one kube-apiserver's link to etcd gets slow; it fails /readyz and leaves the balancer).

**Cause,** with the lines of e512f444. gateway/src/kinds/reflector/feed.rs:110-119 moves the watch only after two silences of 500 ms. Any event resets that, however far behind it is.

**Fix.** The watch also moves when a read has failed for lack of changes that another watch has shown. A new watch has at least 10 s to catch up, and longer while moves follow each other.

**Cost.** If every kube-apiserver lags, the kind is listed again every 10 to 40 s.

**Test.** `TestManagedClusterTrustsNoConnectionForAnother` ("the long watch falls behind"), which fails on 0.6.0, and `bugs/scripts/long_watch_stays_at_lagging_apiserver.py`.
