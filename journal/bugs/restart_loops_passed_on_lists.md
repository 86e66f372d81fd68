# On Kubernetes 1.29, after a plain restart every watch from a new passed-on list of a quiet kind is too old

Status: fixed.

**Found by** a model tester of restarts and rollbacks of etcd.

**How it showed.** kube-apiserver 1.29 and the cache restarted, with nothing lost. A client listed `autoscaling/v1` with `resourceVersion=0` and watched from there, and got 410 each time, for 57 s in the longest run. A restart should cost one relist. It showed in 3 of 3 runs, both with and without a restart of etcd, and not at kube-apiserver itself. After a restart with etcd, 1.33, 1.34 and 1.37 gave one 410. 0.6.0 has the second cause too.

**Cause.** The list has the revision at which kube-apiserver started. After a restart of etcd, that is below the floor (`crates/gateway/src/gateway/named_revision.rs:49`). Otherwise the cache [counts the resume](../counting-a-resume.md) from the revision before, which kube-apiserver refuses. By reading, both rely on a consistent list to bring kube-apiserver's watch cache up to date, and on 1.29 it does not.

**Fix.** Before a cache calls a revision too old, it asks where kube-apiserver's watch cache of that kind stands. If it stands there, lists that would get that revision are passed on as consistent ones, until it moves (`crates/gateway/src/resume_points.rs`).

**Test.** `a_list_is_made_consistent_while_the_watch_cache_stands_at_a_refused_revision`, and `bugs/scripts/restart_loops_passed_on_lists.py`.

**Cost.** One more request for each such refusal or list, shared among those that come together. Those lists read etcd.
