# An edge held all damaged values once for each node

Status: fixed.

**Found by** a model tester of resource limits.

**How it showed** With 5,000 misnamed pods of one node, a member sent gigabytes to an edge, which refused other nodes.

**Cause** Every owner's slice held every unreadable value.

**Fix** A damaged value is placed with its owner. See [Agreeing on damage](../agreeing-on-damage.md).

**Test** `an_edge_is_not_sent_one_nodes_damaged_pods_for_another_node` in `crates/tidemark/tests/cluster/http_api/overwritten.rs`.

**Cost** Another node's list at an edge carries no `Warning` about it. A member's index takes 8 bytes more for each object. Values whose last good
version is lost still go to every slice.

**Tried and failed** Nothing.
