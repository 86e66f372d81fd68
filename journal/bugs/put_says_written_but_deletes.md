# Put says written but deletes

Status: open.

**Found by** a model tester of writes over HTTP.

**How it showed.** `tidemark put` of a manifest over an object that is being deleted prints "written at revision N", and revision N is the key's deletion. It takes an operator's documented step.

**Cause,** with the lines of e512f444. crates/tidemark/src/objects.rs:93 drops `Swapped::exists`, after crates/kube/src/write/whole.rs has turned the put into a delete.

**Fix.** None has been tried.

**Test.** `bugs/scripts/put_says_written_but_deletes.py`, which is expected to fail.
