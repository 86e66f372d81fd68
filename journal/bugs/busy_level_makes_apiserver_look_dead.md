# Busy level makes apiserver look dead

Status: fixed.

**Found by** a model tester of the files in `deploy/`.

**How it showed.** While `workload-high` is full, the cache takes a ready kube-apiserver for a dead one: it fails /readyz for 15 s on end and sends its clients away. kube-apiserver renews the same pod's lease at once throughout. All caches share that level, and the deployment drops each after 8 s, so by reading the service is then empty and labelled pods cannot even write. It takes an ordinary fault (a slow admission webhook holds the controller manager's creates), with only the Kubernetes API and the shipped permissions.

**Cause,** with the lines of e512f444. deploy/kubernetes/cache/permissions.yaml:47 puts all the cache's requests in `workload-high`, and both the health check (crates/gateway/src/apiservers/health.rs:32) and each new connection (process.rs:19) wait for `/version`. Flow control exempts only /readyz, /livez and /healthz. rights.yaml:84 names this very danger, and exempts `/version` for the other mode.

**Fix.** `permissions.yaml` exempts the cache's `/version` from flow control, as `rights.yaml` does for the other mode.

**Cost.** The manifests have to be applied again.

**Test.** `TestManagedClusterTrustsNoConnectionForAnother` ("a health check waits in no queue"), which was not run without the fix, and `bugs/scripts/busy_level_makes_apiserver_look_dead.py`.
