# A node could tell whether another node's object exists

Status: fixed.

**Found by** a model tester of rights.

**How it showed** On an edge, a get of another node's large pod gave 421 where an absent name gave 403, and the edge's metrics showed the pod's size.

**Cause** The edge fetched the named key before it knew whose that was.

**Fix** A node's get is answered from the slice of its own objects. Where the name is the owner, it is refused without a read.

**Test** `a_node_learns_nothing_of_another_nodes_pod_by_asking_for_it_or_from_an_error` in `crates/tidemark/tests/cluster/others_objects.rs`.

**Cost** A node's first get on an edge fetches all that node's objects of the kind.

**Tried and failed** Nothing.
