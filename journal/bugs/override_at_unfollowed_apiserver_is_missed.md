# An etcd override at a kube-apiserver that no cache followed went unnoticed

Status: fixed.

**Found by** a model tester of 0.8.0 in front of kube-apiserver.

**How it showed.** One of two kube-apiservers got an override. An informer's list was forwarded there, and its watch resumed from memory, at the other etcd's revision. It kept an object that no server listed, also after the override was taken back.

**Cause.** A kind was located at a server only when it needed one to follow. A server gets an override by a restart, at which every kind leaves it.

**Fix.** Each followed built-in kind is also located at every other ready process, 4 to 8 s after that has appeared (`crates/gateway/src/kinds/overrides.rs`). If it lies elsewhere, it is marked, its watches end, and resumes get 410 until the operator accepts.

One look did not pass the script: an etcd from a snapshot can be at just the store's revision. So a second follows once the store has moved on.

**Cost.** Two lists with a limit of 1 for each kind and process. Kinds with standbys made one already.

**What is left.** An override that lasts only seconds, or a server that the cache reaches only through a balancer, counts as [unseen](resume_across_unseen_override.md).

**Test.** `an_override_at_a_kube_apiserver_that_is_not_followed_stops_resumes`, and `bugs/scripts/override_at_unfollowed_apiserver_is_missed.py`.
