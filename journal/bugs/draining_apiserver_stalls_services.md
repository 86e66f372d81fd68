# A kube-apiserver that shut down behind a balancer stopped services for a minute

Status: fixed.

**Found by** a model tester of the cache in front of Kubernetes.

**How it showed.** After SIGTERM to the one that showed services, their lists got 429 for 59 s.

**Cause.** It kept the cache's watch open and took no new request. Fetches insisted on that process, and the balancer's address stayed ready.

**Fix.** After 48 dials in a row have led to other processes, the kind is listed at one of those. Fewer would let a balancer that picks at random cause needless lists.

**Test.** `TestGatewayLeavesAKubeAPIServerThatIsShuttingDownBehindABalancer` in `compat/suite` failed on 0.4.0. The script is `bugs/scripts/draining_apiserver_stalls_services.py`.

**Cost.** Nothing that was measured.

**Tried and failed.** Nothing.
