# Undeclared status is dropped

Status: fixed.

**Found by** a model tester of defaults and documented caveats.

**How it showed.** For a kind declared with only its names, a create and an update with `fieldValidation=Strict` get 201 and 200, and their `status` is not stored. It takes plain use.

**Cause,** with the lines of e512f444. crates/kube/src/definition.rs:311 turns the subresource on for every custom kind that does not mention it.

**Fix.** A custom kind whose file neither asks for the subresource nor has `owner-writes = "status"` is recorded with `status-subresource = false`, which caches of 0.6.0 obey too. A record without the key still means `true`, and a file that says nothing keeps a recorded kind's setting. `collections show` prints the key, so that its output declares the same on another store.

**Test.** `a_new_kind_has_no_status_subresource_unless_it_asks` in `crates/tidemark/tests/cluster/own_platform/writes/kinds.rs` with `a_kind_that_0_6_recorded_keeps_its_status_subresource`, and `bugs/scripts/undeclared_status_is_dropped.py`.

**Cost.** On a new store, such a kind has no `/status` until its file asks.
