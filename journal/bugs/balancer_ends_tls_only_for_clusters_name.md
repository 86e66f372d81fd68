# With only the API, a cache accepts a balancer that ends TLS only for the cluster's name

Status: fixed.

**Found by** a model tester.

**How it showed.** HAProxy ended TLS for the name in the cache's kubeconfig, and passed TCP on to kube-apiserver for any other. The cache got ready and served from memory.
It is then exposed to [old defaults](http_balancer_hides_other_defaults.md) and [a missed revocation](http_balancer_hides_revocation.md), as 0.7.0 is behind any balancer that ends TLS.

**Cause.** [The check](../where-tls-ends.md) names another server than the real connections do, so such a balancer gives it another route.

**Fix.** The check also makes a handshake under the cluster's name, and [compares the two requests for a client's certificate](../where-tls-ends.md#under-the-clusters-name).
It [missed a balancer whose request is the same](balancer_ends_tls_and_asks_alike.md).

**Test.** `bugs/scripts/balancer_ends_tls_only_for_clusters_name.py`. HAProxy asks for no certificate, or for kube-apiserver's own authorities. A third case serves through a lawful balancer whose kube-apiservers differ.
