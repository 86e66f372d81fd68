# With kubeadm's etcd certificate on Tidemark's store, a watch from a list is too old

Status: fixed.

**Found by** a model tester of the changes to who may write, revoke and renew.

**How it showed.** A standalone cache showed Tidemark's store a certificate for `kube-apiserver-etcd-client`, as [the manual](../../docs/kubernetes.md) and `deploy/kubernetes/static-pod.yaml` have a cache in front of
kube-apiserver do. Two pods were deleted in one revision. A watch from the next list's revision got 410, in 2 of 2 runs, and not with 0.6.0.
[Lists should avoid such revisions](../../docs/guarantees.md#revisions-of-several-events).

**Cause.** The store refuses the cache's write of `tidemark_advance_key`, since that certificate lacks the group `tidemark:caches` (`crates/etcd/src/route.rs:104`). The changelog has an upgrade renew
any `--upstream-cert`, but `docs/kubernetes.md:41` and the static pod still give a new installation kubeadm's file. The cache passes `/readyz` all the same.

**Fix.** A cache with that certificate is treated like one of 0.5.0 when it writes for itself: it keeps Tidemark's own keys, and is on no list of `writers`. It may also exchange load reports.
A write that it passes on for a named caller is still refused, with a message that names the group.

**Test.** `a_cache_with_kubeadms_certificate_keeps_its_own_keys_and_speaks_for_nobody`, and `bugs/scripts/kubeadm_certificate_stops_advance.py`.

**Cost.** Whoever holds kube-apiserver's certificate can write the caches' keys, and create a missing record, as in 0.6.0. It is the one exception to knowing a cache by its group.

**Rejected, by reasoning.** Giving that name the whole role of a cache would let it pass every list of `writers`. Another certificate in the manual would need etcd's CA key and a renewal of its own.
