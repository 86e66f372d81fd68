# After a change of its CRD, a new `kubectl get -w` ends at once as expired

Status: fixed.

**Found by** a model tester of caches in front of kube-apiserver.

**How it showed.** Only a watch from before a change of its CRD should get 410. `kubectl get -w`, begun 2.5 s after the change, listed and then ended with `Expired`. It takes plain use, in a cluster that is quiet for a few seconds. It showed in 3 of 3 runs, after 12 of 15 changes, on 1.34 and 1.37, and not in the control. 0.6.0 does not have it: it came with ba13bc19.

**Cause.** A changed definition dates the kind at the store's revision plus one (`crates/gateway/src/kinds/supplier.rs:113`). Forwarded resumes are now held to that date (`crates/gateway/src/gateway/old_forms.rs:45`), but a forwarded list does not make the store reach it. So until the next write, even a consistent list bears a revision that is too old.

**Fix.** The [floor](../floors.md) is now the revision of a write, so every consistent list has reached it. A forwarded list or watch waits for that write, which comes 1 s after the change.

**Test.** `TestGatewayForwardsAWatchFromAListThatFollowsAChangeOfItsCRD` in `compat/`, and `bugs/scripts/changed_crd_expires_new_forwarded_watch.py`.

**Cost.** That wait, of at most 3 s, and one small key for each CRD that has changed.
