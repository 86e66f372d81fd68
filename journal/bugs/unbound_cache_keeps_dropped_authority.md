# A cache that had lost its rights kept trusting a dropped authority

Status: fixed.

**Found by** a model tester who followed other testers' leads.

**How it showed.** The binding of `rights.yaml` was deleted, and then kube-apiserver dropped a CA that `--ca` still had. 25 s after kube-apiserver began to answer 401, that CA's client listed a secret that was written since.

**Cause.** The authorities that a handshake named were noted only if the cache's first request on that connection succeeded.

**Fix.** Each reading makes a handshake of its own, which needs no right. It also goes to servers that refuse the cache, if there is no other. [Trust lapses](../doubted-authorities.md#trust-lapses) without one.

**Test.** `a_kube_apiserver_that_refuses_the_cache_can_drop_an_authority` in `crates/gateway`, and `bugs/scripts/unbound_cache_keeps_dropped_authority.py`.

**Cost.** One handshake with each kube-apiserver every 5 s.
