# Refused cache keeps dropped authority

Status: fixed.

**Found by** a model tester of caches in front of kube-apiserver.

**How it showed.** The dropped CA's clients go on listing secrets from memory, including ones written after the drop, while kube-apiserver answers them 401. It takes an operator's step (a CA is dropped that has also signed the client certificate in the cache's kubeconfig, which the manual allows), with --ca a copy of the old file and local rules on (the default from 1.36; `--authorization-mode` before).

**Cause.** The authorities that a handshake named were noted only if the cache's first request on that connection succeeded.

**Fix.** Each reading makes a handshake of its own, which needs no right. It also goes to servers that refuse the cache, if there is no other. [Trust lapses](../doubted-authorities.md#trust-lapses) without one.

**Test.** `a_kube_apiserver_that_refuses_the_cache_can_drop_an_authority` in `crates/gateway`, and `bugs/scripts/refused_cache_keeps_dropped_authority.py`.

**Cost.** One handshake with each kube-apiserver every 5 s.

**Not built.** Noting every handshake as soon as TLS has verified the server. One mistaken address in `--apiservers` would then lock out all clients. So only an address at which a kube-apiserver has once answered is asked.
