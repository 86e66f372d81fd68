# An emptied pod looked deleted where pods have `equivalent-versions`

Status: fixed.

**Found by** a model tester of this release's fixes.

**How it showed** After `{}` was written over a bound pod, a running cache gave its node a 500, and an edge and a starting cache a 200 without it.

**Cause** Such a collection takes the note's version for other kinds, which was unknown, so the value passed for a pod that never had a node.

**Fix** Whether a pod has lost its `spec` is judged by the note's version for pods in every collection of pods.

**Test** `a_pod_that_loses_its_spec_is_damaged_also_where_pods_have_equivalent_versions` in `crates/kube/tests/protocol/damage.rs`.

**Cost** None that I know of.

**Tried and failed** Nothing.

**Since 0.8.0** the script upgrades the store before it starts a cache, because no cache [follows a member of 0.5.0](../carry-less.md).
