# A declared annotation hid pods from a newer Kubernetes

Status: fixed.

**Found by** a model tester of the cache.

**How it showed** With an annotation declared as a field, a protobuf pod with an unknown field was missing from its node's list and watch.

**Cause** One path into a map made decoding convert the whole object to JSON, and a failed conversion counted as damage.

**Fix** Plain fields are always read from the protobuf. The others are read from JSON that leaves out whatever does not convert, and that is never
served.

**Test** `a_pod_that_does_not_convert_still_has_its_annotations_and_its_node` in `crates/kube/tests/protocol/fields.rs`.

**Cost** None that I know of.

**Tried and failed** Nothing.
