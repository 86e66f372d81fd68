# Given a cache's etcd port, status calls every member of a healthy etcd unreachable

Status: fixed.

**Found by** a model tester of restarts and rollbacks of etcd.

**How it showed.** `--endpoints` takes "stores, or caches' etcd ports". With the port of a cache in front of three healthy members, `tidemark status` exited with 1, and called each `unreachable: connection error detected: frame with invalid size`. It showed in 3 of 3 runs, and not with a member's address.

**Cause.** A cache lists its own address as every member's, so `crates/tidemark/src/status.rs:208` drops the client URLs and asks at the peer URLs, where etcd answers no client.

**Fix.** If a probe shows that a quorum of etcd answers behind that port, the cache's own row stands for etcd, with the errors of the member that answered.

**Test.** `TestStatusJudgesEtcdThroughACachesEtcdPort`, and `bugs/scripts/status_through_cache_fails_for_etcd.py`.

**Cost.** It takes a member's address to see each member.
