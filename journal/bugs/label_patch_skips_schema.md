# A write of only the metadata is not checked against the schema's rules for labels

Status: open.

**Found by** a model tester of schemas.

**How it showed.** `collections apply` took a schema with an `enum` for the values of labels. A create with another value got 422, and so did a patch that also changed the spec. A patch of only that label got 200, in 2 runs of 2. The manual says that a bad value gets 422. Kubernetes allows no such rule in a CRD, so `apply` could refuse it too. 0.6.0 does not have this bug.

**Cause.** `require_valid` (crates/kube/src/write/rules.rs:401) skips the schema if only the metadata has changed, unless that is `generateName`. Nothing limits a schema's rules for the metadata to the two names.

**Test.** `bugs/scripts/label_patch_skips_schema.py`, which is expected to fail.
