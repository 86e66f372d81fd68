# Replay from other etcd

Status: fixed.

**Found by** a model tester of the connectors to Kubernetes.

**How it showed.** A resume from memory skips a confirmed change, and adds an object that the cache's etcd never had. There is no 410, and a list at the same cache lacks that object. It takes rare (kube-apiservers disagree on `--etcd-servers-overrides`, the other etcd began as a copy, and a cache is away for over 20,000 revisions).

**Cause.** A long past was replayed by every kube-apiserver with the same defaults, wherever it kept the kind. Behind a balancer, the kind could also be located at another process than the one that was then followed.

**Fix.** A kind is located at the very process that is to show or replay it. The question whether a kind has been quiet goes only to the followed process.

**Test.** `no_past_is_replayed_by_a_kube_apiserver_that_keeps_the_kind_in_another_etcd` in `crates/gateway`, and `bugs/scripts/replay_from_other_etcd.py`.

**Cost.** One list of one object at each further kube-apiserver, before its first replay.
