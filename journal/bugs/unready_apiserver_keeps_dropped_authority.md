# Unready apiserver keeps dropped authority

Status: open.

**Found by** a model tester of caches in front of kube-apiserver.

**How it showed.** While no kube-apiserver is ready, a dropped CA that has a namesake stays trusted with no time limit: kube-apiserver answers its client 401, and the cache forwards the same get as the front proxy and returns the secret. It takes an operator's documented step (dropping the old CA of a rotation) during an ordinary fault (etcd has no quorum; anything else that fails kube-apiserver's /readyz would do).

**Cause,** with the lines of e512f444. crates/gateway/src/apiservers/client_authorities.rs:313-317. Each round of `keep_reading` first waits for a report with a version, and only a *ready* server has one (health.rs:40). So no probe is shown and the last verdicts stand, while requests go on being forwarded to the unready server (dispatch.rs `without_store`).

**The same mistake elsewhere.** The same wait stops `OuterProxies::confirm`, so a withdrawn front proxy's CA should stay believed too (by reading).

**Fix.** None has been tried.

**Test.** `bugs/scripts/unready_apiserver_keeps_dropped_authority.py`, which is expected to fail.
