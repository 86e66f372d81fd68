# A field whose last name is `spec` hid valid pods

Status: fixed.

**Found by** a model tester of declared kinds.

**How it showed** With `metadata.annotations.spec` declared, a pod that had this annotation was missing from its node's list.

**Cause** The check of a pod's shape went by a member's name at any depth.

**Fix** It goes by the whole path, which is looked at in pods whatever is declared.

**Test** `only_a_pods_own_spec_and_node_name_must_have_their_types` in `crates/kube/tests/protocol/fields.rs`.

**Cost** None that I know of.

**Tried and failed** Nothing.
