# After a rollback of etcd, a cache in front of kube-apiserver serves later pages and exact lists from the other history

Status: fixed.

**Found by** a model tester of restores of etcd, forwarded reads and locks.

**How it showed.** etcd was rolled back while no cache ran. A new cache refused a watch from a lost revision, but answered the next page of a list at that revision with 200 and the new history's objects. So it did for `resourceVersionMatch=Exact`. [The manual](../../docs/guarantees.md#after-a-restore-of-etcd) says that such requests are too old. The journal lists the token as left, but not the exact list. Each showed in every run of at least 3, and neither without the rollback. 0.6.0 has it too.

**Cause.** `crates/gateway/src/named_revision.rs:31` takes no revision from a token. Line 38 applies the floor only if `is_in_store`, for which `crates/gateway/src/gateway/dispatch.rs:148` passes `turn.is_some()`. By reading, these lists have no turn, and the check of a changed prefix at line 32 misses them in the same way.

**Fix.** The revision is also read from a continue token, ours or kube-apiserver's. It has to pass `Mirror::verdict_on` and the check of the prefix, unless its kind is known to lie in another etcd. If nobody has located the kind, the refusal stands unless the kind's current revision would be refused too.

**Test.** `TestGatewayPassesOnNoReadThatGoesOnFromARevisionOfARolledBackEtcd`, and `bugs/scripts/passed_on_page_crosses_rollback.py`.

**Cost.** One empty list at kube-apiserver for each too old request of a kind that has not been located.
