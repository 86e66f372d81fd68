# With only the API, a revoked user is shown newer objects for a second after the reviewing kube-apiserver loses etcd

Status: open.

**Found by** a model tester of caches with only the Kubernetes API.

**How it showed.** The manual says that a revoked permission stops working as soon as it does at kube-apiserver. The process that made the reviews lost etcd, a
binding was deleted, and a config map was written after the other process had answered 403. For 0.6 to 0.9 s, 17 to 48 lists with `resourceVersion=0` showed it
to that user, which neither kube-apiserver did. It showed in 3 of 3 runs, on 1.34 and 1.37, and not without the cut. On 0.6.0 it lasted all the 8 s that were
tried.

**Cause.** `crates/gateway/src/apiservers/health.rs:67` lets a `/readyz` from before the review count for 1 s. The journal admits this, and the manual does not.

**Fix.** Narrowed. After the review of a read, the cache gets one APIService over the same connection with its own token. kube-apiserver answers that from etcd,
and the review counts only then. That closes the case for the shipped deployment. Asking `/readyz` anew would not do, since kube-apiserver repeats its last
check of etcd while the next one hangs.

**What is left.** A cache with only a client certificate cannot ask on a caller's connection, which shows none. Nor can one that may not get APIServices. Those
still go by `/readyz`. The script now has a second cache, with a certificate.

**Cost.** One more round trip to etcd for each read, which the reviews on a connection share. The manifests have to be applied again.

**Test.** `TestManagedClusterListsBesideItsWatch` ("no review counts from a process that has just lost etcd"), which fails without the fix, and
`bugs/scripts/revocation_missed_until_readyz_fails.py`, which is expected to fail.
