# A starting cache dropped a pod that was emptied at a member of 0.4.0

Status: fixed.

**Found by** a model tester of this release's fixes.

**How it showed** A member of 0.4.0 took `{}` over a bound pod. A running cache gave its node a 500, and one that started a 200 without the pod.

**Cause** The cache took every Tidemark server to note such a value, and 0.4.0 does not.

**Fix** A server says in `Refill.Replaced` that it makes these notes. Until one has said so, a cache searches the history as it does in front of etcd.

**Test** `behind_a_member_that_notes_no_emptied_pod_a_starting_cache_searches_the_history` in `crates/tidemark/tests/cluster/http_api/overwritten.rs` fails with the fix taken out. The script uses a real member of 0.4.0.

**Cost** One more call for each part of a refill that meets an updated pod without a `spec`. Slices got [the same search](edge_drops_emptied_pod.md) later.

**Tried and failed** Nothing.

**Since 0.6.0,** [no process of a release before 0.5.0 may run beside the others](../one-protocol.md). So the tests that needed one are deleted, and `bugs/scripts/starting_cache_drops_emptied_pod.py` runs 0.5.0 in its place.

**Since 0.8.0** the script upgrades the store before it starts a cache, because no cache [follows a member of 0.5.0](../carry-less.md).
