# Reset during copy expires watches

Status: fixed.

**Found by** a model tester of caches in front of kube-apiserver.

**How it showed.** Every watcher of every kind at that cache gets 410, just after a fleet has resumed there. The same revision then resumes at the same cache and at kube-apiserver. It takes an ordinary fault (one reset of a starting cache's connections to etcd, before its copy is done: 16 s at full size).

**Cause,** with the lines of e512f444. crates/mirror/src/excerpt.rs:103-108 gives no excerpt once `doubts` has risen, and never reads another. crates/cache/src/gateway/shown/follower.rs:313 turns that into `Ending::Broken`, and line 255 `abandon`s the history, which is a 410 for each watcher.

**Fix.** A history that cannot go on, but is right as far as it goes, now ends its watches cleanly. A resume that was waiting for older events when its history ended gets 429, and not 410.

**Test.** `TestGatewayExpiresNoWatchIfItLosesEtcdDuringItsCopy` in `compat/`, and `bugs/scripts/reset_during_copy_expires_watches.py`.

**Cost.** None. The resumes still wait for the second copy.
