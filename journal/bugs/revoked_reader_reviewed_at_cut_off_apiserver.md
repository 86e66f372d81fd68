# Revoked reader reviewed at cut off apiserver

Status: fixed.

**Found by** a model tester of caches with only the Kubernetes API.

**How it showed.** A user whose binding was deleted goes on getting fresh consistent lists from memory, with objects written since, which no kube-apiserver shows that user. It was still so after 30 s, and nothing in the code ends it while the fault lasts. It takes an ordinary fault (one kube-apiserver loses etcd, fails /readyz, and leaves the balancer).

**Cause,** with the lines of e512f444. Reviews go over the pooled `Lane::Bare` connection (gateway/src/apiservers/as_caller.rs:113, :128). Only the connection of `Lane::Own` is checked, and callers' connections are retired only if that one fails (apiservers/health.rs:55-58). Behind a balancer the two lead to different processes, so a stale authorizer vouches for fresh data.

**The same mistake elsewhere.** The next find.

**Fix.** With only the API, a caller's connection is asked for `/readyz` with that caller's token, and the answer counts for 1 s. A review counts only from a ready connection, and nothing is sent on a shared one that is unready. Either makes callers dial anew. While no kube-apiserver passes the cache's own check, nothing is asked.

**Cost.** Up to one more request a second on each connection in use. A caller who may not get `/readyz` has its reads forwarded. A revocation is still missed for as long as a cut-off kube-apiserver passes `/readyz`, and 1 s more.

**Test.** `TestManagedClusterTrustsNoConnectionForAnother` ("the reviews' process loses etcd"), which fails on 0.6.0, and `bugs/scripts/revoked_reader_reviewed_at_cut_off_apiserver.py`.
