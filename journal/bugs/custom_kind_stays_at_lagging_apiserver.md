# A custom resource stays at a lagging kube-apiserver, though a healthy one is at hand

Status: open.

**Found by** a model tester of storms in miniature.

**How it showed.** One of two kube-apiservers was ready, but got only 4 of 20 changes a second from etcd. Three consistent lists of a custom resource in a row got 429, while both kube-apiservers answered them. The cache never opened a watch at the healthy one, and passed `/readyz`.
At the backlog's limit its watcher got 410, and the cache listed at the late server again. Config maps were rescued by their second watch.

**Cause.** A custom resource gets no second watch, and leaves only a server that is dead or frozen. Fetches help only after a pause, so a trickle is worse than silence. See `crates/gateway/src/kinds/supplier.rs`, and `follower.rs` and `matcher.rs` in `crates/cache/src/gateway/shown`.

**Fix.** Not tried yet. Leave a server that stays behind, and do not choose it for the next list.

**Test.** `bugs/scripts/custom_kind_stays_at_lagging_apiserver.py`, which is expected to fail.
