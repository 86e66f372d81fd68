# With the rights in etcd that the manual lists, a plain power cut stops leader election until an operator acts

Status: fixed.

**Found by** a model tester of restarts and rollbacks of etcd.

**How it showed.** The cache stood in front of kube-apiserver, and its user in etcd had just [the listed rights](../../docs/deployment.md#in-front-of-etcd). All three restarted, with nothing lost. For the 20 s of the test, each renewal of the lease `kube-scheduler` got 429, also after a fresh read, from a cache that had become ready. So did a patch and a deletion with no precondition at all. The changelog tells upgraders to widen the rights, but the deployment page does not, and neither names this cost. It showed in 3 of 3 runs, and not if etcd kept running. 0.6.0 does not have it.

**Cause.** `crates/gateway/src/gateway/named_revision.rs:114` refuses every PUT, PATCH and DELETE of an unwitnessed version that it may not put again. A leader's lease is always recent enough to be one. Only nodes' leases are exempt.

**Fix.** That put is [withdrawn](../restores-of-etcd.md#preconditions-after-a-restart). A cache passes such a write on, and needs no right to the keys of Kubernetes.

**Test.** `TestGatewayPassesOnNoReadThatGoesOnFromARevisionOfARolledBackEtcd`, and `bugs/scripts/restart_stops_leader_election.py`.

**Cost.** [A forwarded update from a lost version](other_version_passes_lost_precondition.md) gets through, as in 0.6.0.
