# A cache that loses etcd for 3 s ends `kubectl get -w`, and its forwarded watches deliver nothing

Status: fixed.

**Found by** a model tester of the floors in front of kube-apiserver.

**How it showed.** Only the cache lost etcd, while a config map kept changing. `kubectl get -w` exited with 0, in 2 runs of 2 with a cut of 8 s and in 1 of 1 with 3 s. It outlasted a cut of 1 s, and restarts of etcd. Watches from memory stayed open. In a cut of 45 s, a forwarded informer had to reconnect about every 1.5 s and got no event until the end. It missed none. The build before 4681c7e4 delivered events throughout. The manual gives forwarded reads the guarantees of kube-apiserver, and lets watches outlast a lost quorum by 35 s. [The fix that brought this](open_forwarded_watch_keeps_old_defaults.md) names the withheld events as a cost, but not the end of the watch.

**Cause.** `Fence::lets_pass`, in crates/gateway/src/passed_watch/fence.rs, answered a failed proof as it did a risen floor, and the watch ended.

**Fix.** The event is held until the cache can read the floor, for the 35 s that a watch from memory waits. A watch that should move, as at a stopping cache, ends sooner.

**Test.** `bugs/scripts/cut_off_cache_stops_forwarded_watches.py`.

**Cost.** Newer events are still withheld until the cache has etcd again. A held watch can outlast its `timeoutSeconds` by the hold.
