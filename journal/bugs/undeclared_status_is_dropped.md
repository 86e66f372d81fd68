# Undeclared status is dropped

Status: open.

**Found by** a model tester of defaults and documented caveats.

**How it showed.** For a kind declared with only its names, a create and an update with `fieldValidation=Strict` get 201 and 200, and their `status` is not stored. It takes plain use.

**Cause,** with the lines of e512f444. crates/kube/src/definition.rs:311 turns the subresource on for every custom kind that does not mention it.

**Fix.** None has been tried.

**Test.** `bugs/scripts/undeclared_status_is_dropped.py`, which is expected to fail.
