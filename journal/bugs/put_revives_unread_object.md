# Put revives unread object

Status: fixed.

**Found by** a model tester of other testers' leads.

**How it showed.** `tidemark put` without `--force` gives an object that is being deleted a new uid, and takes its mark away. It takes an operator's documented step, on an object that a newer Kubernetes wrote.

**Cause,** with the lines of e512f444. crates/kube/src/write/whole.rs:75-77 takes "does not convert" for "there is none".

**Fix.** As for [delete skips unread finalizers](delete_skips_unread_finalizers.md).

**Test.** `a_value_that_does_not_load_is_neither_deleted_nor_replaced_unless_forced` in `crates/tidemark/tests/cluster/own_platform/writes/commands.rs`, and `bugs/scripts/put_revives_unread_object.py`.

**Cost.** Replacing such an object takes `--force`.
