# After a rollback of etcd, a forwarded update from a lost version gets through

Status: open.

It is a fault of etcd, which has lost confirmed writes. A cache passes it on only if no cache saw the lost history. If one had read the version, its [witness](../witness.md) refuses the write, as `bugs/scripts/witnessed_version_passes_lost_precondition.py` shows.

**Found by** a model tester of restarts and rollbacks of etcd.

**How it showed.** etcd started from an older copy of its disk. A confirmed update of an autoscaler got the number of a lost version, and then a cache started in front of kube-apiserver. An update from the lost version, as `autoscaling/v1`, got 200 and took `maxReplicas` from 50 back to 2. A precondition must keep a writer from replacing a version that it has not seen. It showed in 3 of 3 runs. 0.6.0 has it too.

**Cause.** kube-apiserver compares only the number, and etcd has issued it twice. This holds for **every forwarded update, patch and deletion**, in any API version, after a rollback that no running cache saw. It also holds for a standalone cache's deletion while etcd is full.

**What was tried.** The cache put the key again before it passed such a write on, so that the precondition failed. That missed versions other than the preferred one, which is how this was found, and [evictions](eviction_passes_lost_precondition.md). After a plain restart it [stopped leader election](restart_stops_leader_election.md) and [rewrote objects for forbidden updates](forbidden_update_rewrites_object.md). A power cut is far more common than a rollback, so it was [withdrawn](../restores-of-etcd.md#preconditions-after-a-restart).

**Test.** `bugs/scripts/other_version_passes_lost_precondition.py`, which is expected to fail, and does so with `NO_CACHE=1` too.
