# With only the API, a cache accepts a balancer that ends TLS only for the cluster's name

Status: open.

**Found by** a model tester.

**How it showed.** HAProxy ended TLS for the name in the cache's kubeconfig, and passed TCP on to kube-apiserver for any other. The cache got ready and served from memory.
It is then exposed to [old defaults](http_balancer_hides_other_defaults.md) and [a missed revocation](http_balancer_hides_revocation.md), as 0.7.0 is behind any balancer that ends TLS.

**Cause.** [The check](../where-tls-ends.md) names another server than the real connections do, so such a balancer gives it another route.

**A way, not tried.** kube-apiserver asks for the same client authorities under both names, and most balancers ask for none. Comparing those would miss a balancer that asks for the same.

**Test.** `bugs/scripts/balancer_ends_tls_only_for_clusters_name.py`, which is expected to fail.
