# Delete skips finalizers of newer object

Status: fixed.

**Found by** a model tester of the operator's tools.

**How it showed.** `tidemark delete` without `--force` deleted an object with finalizers if its protobuf had a field newer than Tidemark's types, or its JSON nested over 127 deep or had a number such as 1e999. Caches serve all three.

**Cause.** `with_finalizers` in `crates/tidemark/src/objects.rs` took every failure to load for "no finalizers".

**Fix.** As for [delete skips unread finalizers](delete_skips_unread_finalizers.md).

**Test.** `a_value_that_does_not_load_is_neither_deleted_nor_replaced_unless_forced` in `crates/tidemark/tests/cluster/own_platform/writes/commands.rs`, and `bugs/scripts/delete_skips_finalizers_of_newer_object.py`.

**Cost.** Deleting such an object takes `--force`, also if it has no finalizers.
