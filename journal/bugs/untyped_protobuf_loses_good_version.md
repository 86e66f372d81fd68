# A damaged pod in protobuf without a type failed every node

Status: fixed.

**Found by** a model tester.

**How it showed** The envelope named no `apiVersion`. After a compaction, a cache that started answered another node's list with 500.

**Cause** The store checked a value only against a type that it named in full, so it kept no note.

**Fix** A kind without a version is checked against all of that kind's versions. A value without a kind is checked as a pod, under the reading for
pods. For other kinds such a value had no note, which was [another bug](untyped_protobuf_of_other_kinds.md).

**Test** `a_damaged_value_in_protobuf_is_noted_although_it_leaves_out_its_type` in `crates/kube/tests/protocol/damage.rs`.

**Cost** None that I know of.

**Tried and failed** Nothing.

**Since 0.6.0,** which works otherwise here, the test is `damaged_protobuf_is_refused_although_it_leaves_out_its_type`.
