# One misshapen pod under another prefix failed every node

Status: fixed.

**Found by** a model tester of declared kinds.

**How it showed** With `prefix = "workloads"`, a pod of n1 got a `spec` of the wrong type, and n2's list was a 500 at an edge.

**Cause** The store knew pods only by their keys, so it kept no note.

**Fix** It also keeps one whenever the last good version is a pod with a node. See [Agreeing on damage](../agreeing-on-damage.md).

**Test** `an_overwritten_pod_fails_its_node_alone_under_any_prefix_and_after_compaction` in `crates/tidemark/tests/cluster/http_api/overwritten.rs`.

**Cost** None that I know of.

**Tried and failed** Nothing.

**Since 0.6.0,** which works otherwise here, the test is `a_pod_that_was_overwritten_in_0_5_fails_its_node_alone_under_any_prefix`.
