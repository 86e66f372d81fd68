# A cache on a node that was cut off streamed a stale list

Status: fixed.

**Found by** a model tester of the cache in front of Kubernetes.

**How it showed.** A cache and its kube-apiserver lost etcd, which went on taking writes. A streamed list that named a revision got a deleted object and a closing bookmark.

**Cause.** The cache took that for an etcd without a quorum, and passed on every watch that names a revision. kube-apiserver answered from its own stale cache.

**Fix.** The two cases look alike from that node, so a streamed list gets 429 in both.

**Test.** `fallback::a_streamed_list_is_refused_while_neither_side_has_etcd` in `crates/gateway` failed without the fix. The script is `bugs/scripts/cut_off_node_streams_stale_state.py`.

**Cost.** While etcd has no quorum, an informer that streams its list cannot list again through a cache.

**Tried and failed.** Nothing.
