# An overwritten pod looked deleted

Status: fixed.

**Found by** a model tester who wrote scripts for the known issues.

**How it showed** A pod was overwritten with `{}`, another kind, another name or another version. Its node's list was a 200 without it.

**Cause** Another object was selected only by its own fields, and the store kept no note beside it. JSON that named no kind passed for a pod without a
node.

**Fix** All of these are damaged, and are selected by the last good version too. See [Agreeing on damage](../agreeing-on-damage.md).

**Test** `an_overwritten_pod_fails_its_node_alone_under_any_prefix_and_after_compaction` in `crates/tidemark/tests/cluster/http_api/overwritten.rs`,
the test for etcd beside it, and every pair of such values in `crates/kube/tests/protocol/damage.rs`.

**Cost** The store now also decodes the old value when it is overwritten with anything but a pod; I did not measure that. A value of another kind
whose last good version is lost fails all readers of its collection. In front of etcd, a starting cache reads the history of each updated pod that has
no `spec`.

**Tried and failed** Nothing.

**Since 0.6.0,** which works otherwise here, the test is `a_pod_that_was_overwritten_in_0_5_fails_its_node_alone_under_any_prefix`.

**Since 0.8.0** the script upgrades the store before it starts a cache, because no cache [follows a member of 0.5.0](../carry-less.md).
