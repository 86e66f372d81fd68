# Unready apiserver keeps dropped proxy

Status: open.

**Found by** a model tester of other testers' leads.

**How it showed.** 25 s after kube-apiserver began to answer 401, the withdrawn proxy still lists secrets at the cache, as any user that it names. It takes an operator's step (the front proxies' CA is replaced) during an ordinary fault (kube-apiserver loses etcd, and the cache does not).

**Cause,** with the lines of e512f444. crates/gateway/src/apiservers/client_authorities.rs:313-317 runs no round while no server is ready, and `is_confirmed` (outer_proxies.rs) holds while the old connection is open.

**Fix.** None has been tried.

**Test.** `bugs/scripts/unready_apiserver_keeps_dropped_proxy.py`, which is expected to fail.
