# After a plain restart of a full etcd, a cache refuses the deletions that would make room

Status: fixed.

**Found by** a model tester of restarts and rollbacks of etcd.

**How it showed.** etcd reached its quota. It and the cache were restarted, with nothing lost. Each deletion of a recently written object then got 500 over HTTP, and kube-apiserver's form of a deleting transaction failed too. etcd itself took that transaction. [The manual](../../docs/guarantees.md#after-a-restore-of-etcd) names `tidemark accept-restore` as the cure, but that needs room as well. It showed in 3 of 3 runs, and not if only the cache restarted. 0.6.0 does not have it.

**Cause.** `crates/cache/src/http/write/swap.rs:241` and `crates/etcd/src/doubted_versions.rs:89` put a doubted key again before it may be deleted, even for a deletion over HTTP with no precondition. A full etcd refuses every put. By reading, `crates/gateway/src/gateway/named_revision.rs:114` does the same.

**Fix.** For transactions and forwarded writes, that put is [withdrawn](../restores-of-etcd.md#preconditions-after-a-restart). A write over HTTP gets it only if the version is its precondition. If etcd has no room for the put, the write goes ahead.

**Test.** `TestAFullEtcdTakesDeletionsAfterAPowerCut`, and `bugs/scripts/full_etcd_refuses_deletes_after_restart.py`.

**Cost.** At an etcd that is both full and rolled back, [a deletion from a lost version](other_version_passes_lost_precondition.md) gets through.
