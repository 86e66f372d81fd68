# With only the API and a balancer that ends TLS, a revoked user is shown newer objects

Status: open.

**Found by** a model tester of other testers' leads.

**How it showed.** The manual says that a revoked permission stops working as soon as it does at kube-apiserver. HAProxy ended TLS for two kube-apiservers, and checked `/readyz`. One lost etcd. A user's binding
was deleted, and then a config map was written. Neither kube-apiserver showed it to that user, but the cache's lists at revision 0 did, for 8 to 12 s. With requests dealt out in turn, that showed in 1 of 2 runs,
and on 0.6.0 too. With reviews sent to the cut-off server, as in the script, it showed in 2 of 2. It did not show when that server kept etcd.

**Cause.** A review counts once a read from etcd succeeds on the same connection (`crates/gateway/src/apiservers/as_caller.rs:83`). Such a balancer can give the two requests to different processes.
[The earlier fix](revocation_missed_until_readyz_fails.md) admits this, and the manual does not.

**Test.** `bugs/scripts/http_balancer_hides_revocation.py`, which is expected to fail.
