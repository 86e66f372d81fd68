# After a rollback of etcd, an eviction with a lost version as its precondition deletes the pod

Status: open.

It is a fault of etcd, which has lost confirmed writes. A cache passes it on only if no cache saw the lost history. If one had read the version, its [witness](../witness.md) refuses the write, as `bugs/scripts/witnessed_version_passes_lost_precondition.py` shows.

**Found by** a model tester of restarts and rollbacks of etcd.

**How it showed.** etcd started from an older copy of its disk. A confirmed update of a pod got the number of a lost version, and then a cache started in front of kube-apiserver. An eviction whose precondition was the lost `resourceVersion` got 201, and the pod was gone. A precondition must keep a writer from replacing a version that it has not seen. It showed in 3 of 3 runs. 0.6.0 has it too.

**Cause.** As for [every forwarded write](other_version_passes_lost_precondition.md), kube-apiserver compares only the number. After a restore that a cache has seen, [it is refused](eviction_passes_refused_revisions.md).

**What was tried.** When this was found, the cache put the key again before a DELETE, but not before a POST. That [stopped leader election](restart_stops_leader_election.md) after a plain restart, and was [withdrawn](../restores-of-etcd.md#preconditions-after-a-restart). So a DELETE now gets through too.

**Test.** `bugs/scripts/eviction_passes_lost_precondition.py`, which is expected to fail, and does so with `NO_CACHE=1` too.
