# Behind the shipped HAProxy, kubelets hear of their cache's death after 31 s

Status: fixed.

**Found by** a model tester of 0.7.0.

**How it showed.** Twenty clients each sent a request every 10 s, as a kubelet renews its lease. After their cache's machine was lost, 19 took over 12 s to learn of it, and the median was 31.6 s. A node turns NotReady after 40 or 50 s. Silent clients are told in time.

**Cause.** TCP sends no keepalives while data is unacknowledged. Since [`tcp-ut` left the file](balancer_cuts_paused_upload.md), only `tcp_retries2` ends such a connection, about 25 s after the request.

**Fix.** The balancer [closes the connections of a cache that is silent](../silent-caches.md).

**Test.** `the_balancer_closes_the_connections_of_a_frozen_cache_and_takes_it_back`, and the script, which CI runs.
