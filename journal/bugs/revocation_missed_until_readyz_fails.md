# With only the API, a revoked user is shown newer objects for a second after the reviewing kube-apiserver loses etcd

Status: fixed.

**Found by** a model tester of caches with only the Kubernetes API.

**How it showed.** The manual says that a revoked permission stops working as soon as it does at kube-apiserver. The process that made the reviews lost etcd, a
binding was deleted, and a config map was written after the other process had answered 403. For 0.6 to 0.9 s, 17 to 48 lists with `resourceVersion=0` showed it
to that user, which neither kube-apiserver did. It showed in 3 of 3 runs, on 1.34 and 1.37, and not without the cut. On 0.6.0 it lasted all the 8 s that were
tried.

**Cause.** `crates/gateway/src/apiservers/health.rs:67` lets a `/readyz` from before the review count for 1 s. The journal admits this, and the manual does not.

**Fix.** After the review of a read, the cache gets one APIService over the same connection with its own token. kube-apiserver answers that from etcd, and the
review counts only then. Otherwise the read is forwarded or gets 429. A cache with only a client certificate cannot ask on a caller's connection, so it does not start.

**What failed.** The first fix went by `/readyz` where the cache had no token or no right to that get. It also checked nothing while the cache's own health check
failed, although a watch at another process may then still bring objects. Asking `/readyz` anew would not do, since kube-apiserver repeats its last check of etcd
while the next one hangs.

**Not covered.** By reading, a balancer that ends TLS can give the review and the get to two processes, until its own check drops the one without etcd.

**Cost.** One more round trip to etcd for each read, which the reviews on a connection share. While etcd is down, no new read comes from memory, not even one at
revision 0. The manifests have to be applied before the upgrade, and a certificate replaced by a token.

**Test.** `TestManagedClusterListsBesideItsWatch` ("no review counts from a process that ...", "a review is checked while the cache's health check fails"), which fail
without the fix, `TestManagedClusterNeedsOnlyTheRightsToListAndWatch` ("a cache that could check no review does not start"), and
`bugs/scripts/revocation_missed_until_readyz_fails.py`.
