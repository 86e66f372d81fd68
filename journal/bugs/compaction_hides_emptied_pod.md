# In front of etcd, an emptied pod looks deleted after a compaction

Status: fixed.

**Found by** the model that fixed [overwritten pods](overwritten_pod_looks_deleted.md), and left this case.

**How it showed.** A pod on a node was overwritten with `{}`, and etcd was compacted. A cache that had been running answered that node's list with a 500. One that started gave a 200 without the pod, on which a node stops it.

**Cause.** A pod with no `spec` is damaged only if it replaces one that had a node, and etcd no longer has that version.

**Fix.** A rewritten object with no `spec` is damaged if the version before it is gone, unless Tidemark's store has [judged it](../refusing-damage.md).

**Test.** `in_front_of_etcd_a_partial_object_is_damaged_once_the_version_before_is_gone` in `crates/tidemark/tests/cluster/http_api/overwritten.rs`, and the script.

**Cost.** One that never had a node then fails the readers of pods too, as garbage does. An error that names the key is the lesser harm.

**Tried and failed,** before that. Nothing was built. Two runs leave the same key, value, version and revisions in etcd. In one, `{}` is written twice, and is a pod without a node, which 0.4.0 serves. In the other, `{}` is written over a pod on a node.
Taking every such value for damaged would fail all readers of pods in the first run.
