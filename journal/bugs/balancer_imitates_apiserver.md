# With only the API, a cache accepts a balancer that ends TLS for one name and imitates kube-apiserver

Status: open.

**Found by** the author of [the wider fix](balancer_ends_tls_and_asks_alike.md), which leaves it.

**How it shows.** A balancer that is written in Go ends TLS only for the cluster's name. It makes kube-apiserver's choices in the handshake, and has been given its three settings of HTTP/2 that are not Go's defaults. The cache gets ready.

**Cause.** [The check](../where-tls-ends.md#under-the-clusters-name) compares what a server says before any request, and such a balancer says the same.

**Why no rule removes it.** The balancer holds a certificate for the cluster's name, and can copy anything that kube-apiserver sends. It cannot resume kube-apiserver's sessions, but [a refusal cannot rest on that](balancer_ends_tls_and_asks_alike.md).
Sending all requests under the loopback name would get past it. But no authority signs that certificate, so tokens would go to whoever answers.

**Test.** `bugs/scripts/balancer_imitates_apiserver.py`, which is expected to fail.
