# An error told a node the name of another node's pod

Status: fixed.

**Found by** a model tester.

**How it showed** A key of n1 was overwritten with a pod of n2 that has another name. n1's watch ended with an error that quoted that name.

**Cause** The text of the defect quotes the value.

**Fix** A caller who may read only what it selects is told the key, and not the cause. Gets go through the same place.

**Test** `a_node_learns_nothing_of_another_nodes_pod_by_asking_for_it_or_from_an_error` in `crates/tidemark/tests/cluster/others_objects.rs`.

**Cost** None that I know of.

**Tried and failed** Nothing.

**Since 0.8.0** the script upgrades the store before it starts a cache, because no cache [follows a member of 0.5.0](../carry-less.md).
