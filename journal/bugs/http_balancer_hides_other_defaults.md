# With only the API and a balancer that ends TLS, consistent lists keep old defaults after a rolling restart

Status: fixed.

**Found by** a model tester of caches with only the Kubernetes API.

**How it showed.** The manual says that a cache lists again when a restarted kube-apiserver shows objects otherwise. The cluster's address was HAProxy in HTTP
mode, which checked `/readyz`. A kube-apiserver with another feature gate started, and the old one drained and ended its watches gracefully. 20 s after it had
gone, consistent lists still lacked a default that the only kube-apiserver showed. It showed in 3 of 3 runs on 1.34, and on 0.6.0 too. It passed with HAProxy in
TCP mode.

**Cause.** `crates/gateway/src/kinds/reflector/feed.rs:111` leaves out a built-in kind's comparison if the connection is the same. Behind such a balancer one
connection leads to several processes. By reading, the release is not asked again either. The manual does not rule such balancers out.

**First fix.** Every end of the long watch now leads to a new connection, a check of the release and a comparison. That closes the case that was found.

**What was left.** The balancer can give the list to an old process and the watch to a new one. When the old one then leaves, it ends nothing of the cache's, and
its defaults stay until the watch next ends. The script now deals requests in that way in a second round.

**A wrong guess.** We thought that nothing shows such a balancer for certain, since it can ask for a client certificate as kube-apiserver does, and all processes
can advertise one address. Listing every kind every few minutes would only bound the time.

**A second attempt failed.** The cache listed kube-apiserver's identity leases every 2 s, and compared every kind when a holder was replaced or had not renewed for
12 s. That passed a test with made-up leases, and failed the script. On 1.34, a second process on the host renewed the first one's lease under the first one's
identity, also after that had been killed. So the leases show no replacement on one host. Every cluster would also have paid a list of each kind for each late renewal.

**Not tried.** From 1.34 on, the long watch could bring the objects too, as a streamed list. One request reaches one process, whatever the balancer does.

**Fix.** The cache [notices such a balancer, and refuses it](../where-tls-ends.md).

**Cost** of the first fix. A watch that kube-apiserver ends for lagging now costs a list too.

**Test.** `TestManagedClusterRefusesABalancerThatEndsTLS`, and for the first fix `TestManagedClusterListsBesideItsWatch` ("a connection leads to another process after its watch").
Each fails without its fix. `bugs/scripts/http_balancer_hides_other_defaults.py` accepts the refusal, and its case `tcp` must be served.
