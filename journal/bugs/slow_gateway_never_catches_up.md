# In front of kube-apiserver, a slow cache with a backlog never catches up, and its watchers hear nothing for minutes

Status: fixed.

**Found by** [two runs of 20,000 nodes](../kubernetes-at-full-size.md), in which one cache had a quarter of its speed.

**How it showed.** That cache served no pods for 70 to 120 s, until its backlog made it start over. Meanwhile it took its share of clients again.

**Cause.** The kube-apiserver that it followed was collecting garbage, and failed its checks. The cache watched the next one from the present, and fetched each version in between by itself.
Four times a second it also searched its backlog again for versions to fetch. Its health counted only its feed from etcd.

**Fix.** The watch resumes where the last one ended, and a gap too long to fetch starts the kind over at once. The search begins again only when it has to. A stalled kind makes the cache sick.
[A kind that lags](../a-kind-that-lags.md) has the evidence, the figures and our first, wrong diagnosis.

**Test.** `bugs/scripts/slow_gateway_never_catches_up.py`, `compat/suite/gateway_stall_test.go` and `a_backlog_is_searched_again_only_once_its_front_lacks_a_fetch`.
