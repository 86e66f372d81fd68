# After a plain restart of etcd, a forbidden update or a dry run makes the cache rewrite the object

Status: fixed.

**Found by** a model tester of restarts and rollbacks of etcd.

**How it showed.** etcd, kube-apiserver and the cache in front of it restarted, with nothing lost. An update by a user without any right got 403, and the object had a new `resourceVersion`. An administrator's dry run from the present version got 409, and changed it too. Neither may change anything. The contents stay, but the object's owner then holds an outdated version. It showed in 3 of 3 runs, and not if etcd kept running. 0.6.0 does not have it.

**Cause.** `crates/gateway/src/gateway/named_revision.rs:114` puts the key again for every caller that is authenticated, before anybody has authorized the request. It does not look at `dryRun`.

**Fix.** That put is [withdrawn](../restores-of-etcd.md#preconditions-after-a-restart). In front of kube-apiserver, a cache writes no key of Kubernetes.

**Test.** `TestGatewayPassesOnNoReadThatGoesOnFromARevisionOfARolledBackEtcd`, and `bugs/scripts/forbidden_update_rewrites_object.py`.

**Cost.** [A forwarded update from a lost version](other_version_passes_lost_precondition.md) gets through, as in 0.6.0.
