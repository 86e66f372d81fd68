# An edge dropped a pod that was emptied at a member of 0.4.0

Status: fixed.

**Found by** the model that fixed [the same for a starting cache](starting_cache_drops_emptied_pod.md), which left this gap.

**How it showed.** A member of 0.4.0 took `{}` over a bound pod. An edge answered a list by the pod's label with a 200 that lacked it, where a full cache gives a 500.

**Cause.** For a slice, a cache searched the history only for values that are damaged whatever came before them.

**Fix.** Slices go by the same rule as the refill: until the source has said that it notes such pods, the cache searches for them too.

**Test.** `behind_a_member_that_notes_no_emptied_pod_an_edge_searches_the_history` in `crates/tidemark/tests/cluster/http_api/overwritten.rs`. The script uses a real member of 0.4.0.

**Cost.** A slice stream that meets an updated pod without a `spec` opens one more connection, and makes one call. Behind a member of 0.4.0 it waits for a search for each such pod.

**Tried and failed.** Nothing.

**Since 0.6.0,** [no process of a release before 0.5.0 may run beside the others](../one-protocol.md). So the tests that needed one are deleted, and `bugs/scripts/edge_drops_emptied_pod.py` runs 0.5.0 in its place.

**Since 0.8.0** the script upgrades the store before it starts a cache, because no cache [follows a member of 0.5.0](../carry-less.md).
