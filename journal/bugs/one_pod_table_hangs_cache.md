# One pod's row blocked a serving thread

Status: fixed.

**Found by** a model tester of resource limits.

**How it showed** A pod with 16,000 init containers took 6 s in a table.

**Cause** Each status searched all init containers. Each readiness gate searched all conditions in the same way.

**Fix** Both are looked up in a table that is made once.

**Test** `a_row_takes_time_in_proportion_to_its_pod` in `crates/kube/tests/protocol/tables.rs`.

**Cost** None that I know of.

**Tried and failed** Nothing.
