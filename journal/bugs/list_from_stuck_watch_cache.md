# With only the API, an exact list is taken for whole while kube-apiserver's watch cache is stuck inside its revision

Status: fixed.

**Found by** a model, by reading. No wrong answer was seen from a real kube-apiserver.

**Cause.** A list or a replay waited until a consistent probe had [passed its revision](managed_list_shows_part_of_revision.md). But kube-apiserver answers such a probe from etcd
once its watch cache has lagged for 3 s, as it may behind a slow conversion webhook. From 1.33 on it can still answer the exact list from that watch cache, with only some of
a transaction's changes. A replay made the check only in its run's first second.

**Fix.** From 1.33 on, a probe at revision 0 must have passed the revision too, since the watch cache answers that. If only etcd has passed it after 1 s, the list or replay
fails, and is tried on another connection (`passes` in `reflector/upstream.rs`). Every replay makes the check. That has since been [narrowed](lagging_watch_cache_is_never_listed.md) to a watch cache at that very revision.

**Test.** `TestManagedClusterListsBesideItsWatch` ("no list is taken from a watch cache that is stuck in its revision"), which fails without the fix.
