# An eviction or a binding is forwarded while a cache refuses every other write with a precondition

Status: fixed.

**Found by** the model that found [the same after an unseen rollback](eviction_passes_lost_precondition.md), by reading.

**How it showed.** After a restore of etcd without the bump, a cache refuses updates, patches and deletions, since a lost version may match another. In a test against a mock, it still forwarded an eviction.

**Cause.** `may_have_precondition` took every POST for a creation. An eviction deletes a pod and a binding updates one, and each can name its `resourceVersion`.

**Fix.** A POST to a pod's `eviction` or `binding`, or to `bindings`, gets 429 too. The path is decoded first, as kube-apiserver does.

**Test.** `only_creations_and_nodes_leases_are_written_while_revisions_are_in_doubt` in `crates/gateway`.

**Cost.** No pod is scheduled or evicted through a cache until the operator has repeated or accepted the restore.
