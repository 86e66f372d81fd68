# A write of only the metadata was not checked against the schema's rules for labels

Status: fixed.

**Found by** a model tester of schemas.

**How it showed.** `collections apply` took a schema with an `enum` for the values of labels. A create with another value got 422, and so did a patch that also changed the spec. A patch of only that label got 200, in 2 runs of 2. The manual says that a bad value gets 422. Kubernetes allows no such rule in a CRD, so `apply` could refuse it too. 0.6.0 does not have this bug.

**Cause.** `require_valid` (crates/kube/src/write/rules.rs:401) skips the schema if only the metadata has changed, unless that is `generateName`. Nothing limits a schema's rules for the metadata to the two names.

**Fix.** The schema is also checked if a member of the metadata for which it has rules has changed.

**Test.** `a_write_of_only_a_label_is_held_to_the_rule_for_labels`, and `bugs/scripts/label_patch_skips_schema.py`.

**Rejected, by reasoning.** Checking every write would [hold a large object's finalizer](large_object_keeps_finalizer.md) again.
