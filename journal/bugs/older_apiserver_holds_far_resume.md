# On Kubernetes 1.29, a resume after a long outage waits a minute, and then gets 410

Status: open.

**Found by** a model tester of caches in front of kube-apiserver.

**How it showed.** A cache was away for over 20,000 revisions, in which one config map was created. A resume was held for 25 s and got 429, twice. After 68 s it got 410. kube-apiserver answered it in 0.1 s. Every quiet resource is affected, and 0.7.0 has it too.
It takes etcd's default `--watch-progress-notify-interval`. By reading, it happens on 1.30 too, and on any release whose watch cache lags.

**Cause.** Each watch of a replay first waits for the watch cache to pass the replay's end (`crates/gateway/src/past/watch.rs`). Before 1.31 that does not make kube-apiserver ask etcd for progress, so it gets 504. `crates/cache/src/gateway/shown/past.rs` counts that as unanswered, and repeats it until the window has moved on.

**Fix.** Not tried yet. Count a replay that has failed twice with no progress as exhausted, so that etcd is asked. Or end the replay at the resource's newest version in the mirror.

**Test.** `bugs/scripts/older_apiserver_holds_far_resume.py`, which is expected to fail.
