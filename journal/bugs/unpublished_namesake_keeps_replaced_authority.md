# Unpublished namesake keeps replaced authority

Status: open.

**Found by** a model tester of caches in front of kube-apiserver.

**How it showed.** The replaced CA stays trusted with no time limit, although kube-apiserver is ready and the cache has a probe from it: its administrator gets 401 there, and lists and *writes* secrets through the cache. It takes an operator's step (a CA is replaced in one step by one of the same name) during an ordinary fault (an admission webhook for config maps is down; a full etcd should do the same).

**Cause,** with the lines of e512f444. crates/gateway/src/apiservers/standing.rs:58-62 (`is_doubted`) and client_authorities.rs `doubted_keys`. A key is probed only if the *published* list shows a namesake. kube-apiserver publishes by an ordinary write of a config map, which can fail, and its handshake goes on naming the same subject.

**The same mistake elsewhere.** Also whenever etcd has no quorum, so fixing unready_apiserver_keeps_dropped_authority alone leaves this open there.

**Fix.** None has been tried.

**Test.** `bugs/scripts/unpublished_namesake_keeps_replaced_authority.py`, which is expected to fail.
