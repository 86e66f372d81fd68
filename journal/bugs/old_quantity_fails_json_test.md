# A JSON patch's test failed for a quantity in its stored spelling

Status: fixed.

**Found by** a model tester of the fixes for writes, before their release.

**How it showed.** A get showed `cpu: "0.5"` for a pod that 0.8.0 had stored. A JSON patch that tested for that got 422, and an empty patch answered `500m` at the same version.

**Cause.** A write [respelled](same_quantity_raises_generation.md) the stored object as it loaded it, and a read does not.

**Fix.** A stored quantity keeps its spelling, by the rule that keeps a stored member which our types lack. Only a spelling that the object did not have is made canonical.

**Cost.** A typed Go client's first update of such an object raises its generation once.

**Test.** `a_stored_quantity_keeps_the_spelling_that_its_readers_see` in `crates/kube/tests/protocol/built_in_kinds.rs`, and `bugs/scripts/old_quantity_fails_json_test.py`.
