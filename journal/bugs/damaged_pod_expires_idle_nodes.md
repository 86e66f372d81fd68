# One damaged pod made all idle nodes list again

Status: fixed.

**Found by** a model tester.

**How it showed** A pod was damaged for a moment. Once that had left the window, 20 of 20 idle nodes were told "too old".

**Cause** A damaged value had no owner, so it counted as an event for every owner.

**Fix** It has the owner of its last good version. See [Agreeing on damage](../agreeing-on-damage.md).

**Test** `an_idle_node_resumes_although_another_nodes_pod_was_damaged_meanwhile` in `crates/tidemark/tests/cluster/others_objects.rs`.

**Cost** None that I know of.

**Tried and failed** Nothing.
