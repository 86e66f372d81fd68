# Delete skips unread finalizers

Status: fixed.

**Found by** a model tester of writes over HTTP.

**How it showed.** `tidemark delete` and `delete --prefix`, without `--force`, remove for good an object that has finalizers and is served with 200. It takes an operator's documented step, on an object that a newer Kubernetes wrote (also seen with JSON nested over 127 deep, or `1e400`).

**Cause,** with the lines of e512f444. crates/tidemark/src/objects.rs:229: `write::load(..).ok()?` takes "cannot be converted" for "damaged, so it has none".

**The same mistake elsewhere.** crates/kube/src/write/whole.rs:77: `put` replaces such an object as if there were none, with a new uid (seen). Over HTTP the object cannot be deleted or patched at all (500).

**Fix.** `put`, `delete` and `delete --prefix` build a `Change`, as a write over HTTP does, and that loads the stored value itself. Any failure to load fails the command, which names `--force`. So does a record of collections that cannot be read, which had made all its objects plain keys.

**Test.** `a_value_that_does_not_load_is_neither_deleted_nor_replaced_unless_forced` in `crates/tidemark/tests/cluster/own_platform/writes/commands.rs`, and `bugs/scripts/delete_skips_unread_finalizers.py`.

**Cost.** Replacing or deleting a damaged value now takes `--force`.

**Not chosen.** Taking a damaged value for one without finalizers. One label that is a number makes an object damaged, and its controller still has to clean up.
