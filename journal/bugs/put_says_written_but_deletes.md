# Put says written but deletes

Status: fixed.

**Found by** a model tester of writes over HTTP.

**How it showed.** `tidemark put` of a manifest over an object that is being deleted prints "written at revision N", and revision N is the key's deletion. It takes an operator's documented step.

**Cause,** with the lines of e512f444. crates/tidemark/src/objects.rs:93 drops `Swapped::exists`, after crates/kube/src/write/whole.rs has turned the put into a delete.

**Fix.** The commands report what the transaction did. Such a put prints "it was marked for deletion, and has no finalizer left: deleted 1 at revision N".

**Test.** `an_object_keeps_its_lease_and_a_put_that_deletes_it_says_so` in `crates/tidemark/tests/cluster/own_platform/writes/commands.rs`, and `bugs/scripts/put_says_written_but_deletes.py`.

**Cost.** None.
