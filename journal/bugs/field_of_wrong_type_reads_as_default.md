# A list or an object read as the field's default

Status: fixed.

**Found by** a model tester of declared kinds.

**How it showed** `spec.host = ["n2"]` was listed as its fallback's node, and an object in `status.done` as `false`.

**Cause** Decoding gave nothing for these, as for an absent member.

**Fix** They read as a text that no selector equals, in JSON and in protobuf. `status.podIPs` stays empty, as at kube-apiserver, through a path that
finds nothing.

**Test** `a_list_or_an_object_reads_neither_as_the_default_nor_as_the_fallback` in `crates/kube/tests/protocol/fields.rs`.

**Cost** None that I know of.

**Tried and failed** Nothing.
