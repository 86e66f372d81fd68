# Older apiserver leaves cache idle

Status: open.

**Found by** a model tester of the connectors to Kubernetes.

**How it showed.** On 1.29 custom kinds are always forwarded, with etcd too. With only the API, on 1.29 and 1.30, consistent lists of a quiet kind wait 5 s and are forwarded. It takes plain use (kube-apiserver 1.29 or 1.30).

**Cause,** with the lines of e512f444. crates/gateway/src/kinds/discovery.rs:17 accepts only v2 of discovery, and its 406 fails the whole survey. The barrier needs a probe to make kube-apiserver ask etcd for progress, which by default starts with 1.31.

**Fix.** Narrowed. The cache accepts v2beta1 of discovery, so custom kinds come from memory on 1.29. On 1.29 and 1.30, a list with no proof after 0.5 s is now forwarded if one of the turns for that is free. Otherwise it waits on, so that a storm is still served from memory when a bookmark comes.

**What is left.** Such lists of a quiet kind do not come from memory, and streamed ones still wait. No request that we know makes those releases ask etcd for progress. A list in place of a bookmark would cost kube-apiserver as much as the read, and would not show an object that came and went.

**Test.** `TestManagedClusterListsBesideItsWatch` ("before 1.31 a list is passed on before its proof fails"), which fails without the change, and `bugs/scripts/older_apiserver_leaves_cache_idle.py`, which is expected to fail.

**Cost.** On those releases, some lists are forwarded that would have come from memory after a longer wait.
