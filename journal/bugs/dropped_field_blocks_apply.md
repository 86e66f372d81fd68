# Dropped field blocks apply

Status: fixed.

**Found by** a model tester of writes.

**How it showed.** Once a CRD had lost a field of the status, every `kubectl apply` of an older object failed with `unknown field "status.note"`, which the user never sent, until somebody wrote `/status`.

**Cause.** A patch was applied to the unpruned stored object, and what that brought along was reported as the client's. The unpruned status was then put back.

**Fix.** As for [new schema holds finalizer](new_schema_holds_finalizer.md).

**Test.** `what_a_new_schema_adds_and_prunes_is_not_the_clients_change` in `crates/tidemark/tests/cluster/own_platform/writes/kinds.rs`, and `bugs/scripts/dropped_field_blocks_apply.py`.

**Cost.** None.
