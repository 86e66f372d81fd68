# Another spelling of a quantity raised the generation

Status: fixed.

**Found by** a model tester of the clients.

**How it showed.** A manifest had `cpu: "0.5"`, and a typed Go client sent `500m` back. Each change of spelling made a revision, and raised the generation.

**Cause.** A quantity was checked, but kept its text.

**Fix.** A write stores Go's canonical spelling (`crates/kube/src/protobuf/quantity.rs`). A quantity that Go would round or cap keeps its text, since a write loses no digit. So does one that the stored object [already spells so](old_quantity_fails_json_test.md), and whatever `tidemark put` writes.

**Test.** `a_quantity_is_stored_as_go_spells_it_unless_that_would_round_it` in `crates/kube/tests/protocol/built_in_kinds.rs`, and `bugs/scripts/same_quantity_raises_generation.py`.
