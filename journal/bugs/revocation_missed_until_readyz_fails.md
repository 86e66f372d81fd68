# With only the API, a revoked user is shown newer objects for a second after the reviewing kube-apiserver loses etcd

Status: open.

**Found by** a model tester of caches with only the Kubernetes API.

**How it showed.** The manual says that a revoked permission stops working as soon as it does at kube-apiserver. The process that made the reviews lost etcd, a
binding was deleted, and a config map was written after the other process had answered 403. For 0.6 to 0.9 s, 17 to 48 lists with `resourceVersion=0` showed it
to that user, which neither kube-apiserver did. It showed in 3 of 3 runs, on 1.34 and 1.37, and not without the cut. On 0.6.0 it lasted all the 8 s that were
tried.

**Cause.** `crates/gateway/src/apiservers/health.rs:67` lets a `/readyz` from before the review count for 1 s. The journal admits this, and the manual does not.

**Test.** `bugs/scripts/revocation_missed_until_readyz_fails.py`, which is expected to fail.
