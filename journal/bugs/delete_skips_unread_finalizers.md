# Delete skips unread finalizers

Status: open.

**Found by** a model tester of writes over HTTP.

**How it showed.** `tidemark delete` and `delete --prefix`, without `--force`, remove for good an object that has finalizers and is served with 200. It takes an operator's documented step, on an object that a newer Kubernetes wrote (also seen with JSON nested over 127 deep, or `1e400`).

**Cause,** with the lines of e512f444. crates/tidemark/src/objects.rs:229: `write::load(..).ok()?` takes "cannot be converted" for "damaged, so it has none".

**The same mistake elsewhere.** crates/kube/src/write/whole.rs:77: `put` replaces such an object as if there were none, with a new uid (seen). Over HTTP the object cannot be deleted or patched at all (500).

**Fix.** None has been tried.

**Test.** `bugs/scripts/delete_skips_unread_finalizers.py`, which is expected to fail.
