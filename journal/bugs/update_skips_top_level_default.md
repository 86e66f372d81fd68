# An older object got no new default at its top level, even beside the field that a write changed

Status: fixed.

**Found by** a model tester of writes after a change of schema.

**How it showed.** A kind with no `spec` got a new field that is required and has a default. A patch and a whole update of the field beside it both got 200, and stored the object without it, in 2 runs of 2. The manual says that a write adds new defaults inside the maps that it changes. A new default of `status` as a whole was likewise added neither by a patch of the spec nor by an empty one at `/status`. 0.6.0 adds the top-level default, and passes the script.

**Cause.** `is_updated_root` (crates/kube/src/schema/normalize.rs:117) skips the root's defaults in every update, also in one that changes more than the metadata. `was_missing_from_root` in violations.rs then excuses the missing field.

**Fix.** The top level gets its defaults like any other map, when a write changes it. Only the metadata and the status do not count, so that neither raises the generation. A write that changes nothing adds nothing.

**Test.** `a_write_of_the_spec_adds_a_default_beside_it`, and `bugs/scripts/update_skips_top_level_default.py`.
