# A write to `/status` dropped its annotations

Status: fixed.

**Found by** a model tester of the clients.

**How it showed.** An annotation that was patched through a node's `/status` got 200, and was not stored. Network agents publish their addresses so.

**Cause.** Every kind's `/status` followed the rule for custom resources, which ignores all metadata.

**Fix.** For the built-in kinds where kube-apiserver stores them, a write to `/status` stores the annotations that it sends. Two limits keep what 0.8.0 promised. A PUT removes none, since a program may put a bare status. A node with `owner-writes = "status"` still changes nothing but the status.

**What remains.** kube-apiserver also stores labels and finalizers there, for most of those kinds. They decide who sees an object and when it goes, so they stay ignored.

**Test.** `a_write_to_the_status_stores_annotations_where_kubernetes_does` in `crates/kube/tests/protocol/built_in_kinds.rs`, `TestEveryBuiltInKindIsSparedAsByKubeAPIServer`, and `bugs/scripts/status_write_drops_annotations.py`.
