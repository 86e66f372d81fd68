# Unready apiserver keeps dropped authority

Status: fixed.

**Found by** a model tester of caches in front of kube-apiserver.

**How it showed.** While no kube-apiserver is ready, a dropped CA that has a namesake stays trusted with no time limit: kube-apiserver answers its client 401, and the cache forwards the same get as the front proxy and returns the secret. It takes an operator's documented step (dropping the old CA of a rotation) during an ordinary fault (etcd has no quorum; anything else that fails kube-apiserver's /readyz would do).

**Cause.** Each reading of the authorities first waited for a ready kube-apiserver, and the last verdicts had no age.

**Fix.** Only the first reading waits for one. [Trust lapses](../doubted-authorities.md#trust-lapses) after 20 s, whatever keeps the cache from asking.

**Test.** `a_kube_apiserver_that_is_not_ready_can_drop_a_key` and `trust_lapses_unless_kube_apiserver_renews_it` in `crates/gateway`, and `bugs/scripts/unready_apiserver_keeps_dropped_authority.py`.

**Cost.** Callers with certificates get 429, and the cache is not ready, once no kube-apiserver has completed a handshake or answered a probe for 20 s.
