# Forwarded watches stay at cut off apiserver

Status: fixed.

**Found by** a model tester of caches with only the Kubernetes API.

**How it showed.** No new client of that cache gets a forwarded streamed list (secrets here), while the cache stays ready and the cluster's own address serves each. It takes an ordinary fault (the same).

**Cause,** with the lines of e512f444. gateway/src/apiservers/health.rs:55-58: all forwarded watches share the unchecked `Lane::Bare` connection.

**Fix.** With only the API, a caller's connection is asked for `/readyz` with that caller's token, and the answer counts for 1 s. A review counts only from a ready connection, and nothing is sent on a shared one that is unready. Either makes callers dial anew. While no kube-apiserver passes the cache's own check, nothing is asked.

**Cost.** Up to one more request a second on each connection in use.

**Test.** `TestManagedClusterTrustsNoConnectionForAnother` ("the forwarded watches' process loses etcd"), which fails on 0.6.0, and `bugs/scripts/forwarded_watches_stay_at_cut_off_apiserver.py`.
