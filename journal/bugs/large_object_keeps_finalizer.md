# A large object can be marked for deletion, but its finalizer can then never be removed

Status: fixed.

**Found by** a model tester of writes over HTTP.

**How it showed.** A task of 1.2 MB with 150,000 small maps was put at the etcd port. A delete got 200 and marked it. The patch that removes its finalizer got 413, so it stayed (2 runs of 2). Patches of its status got 413 too. 0.6.0 serves all of these. The object is above the new limit for a write, from which `value_of` means to exempt one that is being deleted.

**Cause.** A delete pays for two copies of the object, and a patch of a kind with a schema for three (crates/kube/src/write/rules.rs:84 and 247). Only the first fits in `MAX_BUDGET`.

**Fix.** A patch no longer makes a normalized copy, and unchanged contents are not validated. A delete marks an object only if the budget would also cover a small patch of it.

**Test.** `an_object_above_the_limit_can_lose_its_finalizer` in `crates/kube/tests/protocol/unnamed_values.rs`, and `bugs/scripts/large_object_keeps_finalizer.py`.

**Cost.** A delete of a still larger object with finalizers gets 413 and marks nothing.
