# A JSON patch that copies a renamed field gets 200, and the value is gone from both fields

Status: fixed.

**Found by** a model tester of writes over HTTP.

**How it showed.** A CRD's next release renamed `spec.picture` to `spec.image`. A get still showed `picture`. A JSON patch that tested the `resourceVersion` and copied the one field to the other got 200, even with `fieldValidation=Strict`, and left the spec empty (2 runs of 2). A `move` of the field got 422. So a patch is not applied to the version that readers get. 0.6.0 carries out the `move`, and refuses the strict `copy`.

**Cause.** crates/kube/src/write/rules.rs:85 prunes the stored object before the patch. kube-apiserver does that too, but its gets are pruned as well. `perform` in patch.rs then copies the missing member as null.

**Fix.** A patch is applied to the object that readers get: see [status write prunes spec](status_write_prunes_spec.md).

**Test.** `a_patch_can_copy_or_move_a_field_that_the_schema_has_dropped` in `crates/kube/tests/protocol/unnamed_values.rs`, and `bugs/scripts/patch_copies_null_from_dropped_field.py`.

**Cost.** As there.
