# Unready apiserver keeps dropped proxy

Status: fixed.

**Found by** a model tester of other testers' leads.

**How it showed.** 25 s after kube-apiserver began to answer 401, the withdrawn proxy still lists secrets at the cache, as any user that it names. It takes an operator's step (the front proxies' CA is replaced) during an ordinary fault (kube-apiserver loses etcd, and the cache does not).

**Cause.** The front proxies were confirmed only in a reading, which waited for a ready kube-apiserver. A failed read of the config map also kept the last confirmation.

**Fix.** Readings go on while no server is ready, and each confirms the proxies anew, with the config map as it last was if need be. [Trust lapses](../doubted-authorities.md#trust-lapses) if they stop.

**Test.** `a_kube_apiserver_that_is_not_ready_can_drop_a_front_proxy` in `crates/gateway`, and `bugs/scripts/unready_apiserver_keeps_dropped_proxy.py`.

**Cost.** A reading every 5 s, in place of 10 s.
