# A cache undid the limit that a FlowSchema had set

Status: fixed.

**Found by** a model tester who tried the cache as a new user would.

**How it showed.** A FlowSchema held one user to a priority level with no shares. kube-apiserver ran one or two of that user's 20 large lists at once, and the cache in front of it ran all 20.

**Cause.** Reads from memory never reach kube-apiserver's flow control, and the cache did not read its objects.

**Fix.** The cache follows the FlowSchemas and priority levels, and applies them to its own capacity ([how](../operators-limits.md)).

**Test.** `bugs/scripts/flow_schema_is_ignored.py`, and `crates/gateway/src/flow_control/tests.rs`.
