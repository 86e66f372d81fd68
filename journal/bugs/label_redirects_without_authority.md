# Label redirects without authority

Status: fixed.

**Found by** a model tester of the files in `deploy/`.

**How it showed.** That container is pointed at the caches but keeps the cluster's ca.crt, so its TLS handshakes fail and it reaches no server. It takes an operator's documented step (the label, on a pod in which one container mounts a token volume of its own).

**Cause,** with the lines of e512f444. deploy/kubernetes/label.yaml:31 and :46 change the second source of the first volume named `kube-api-access-*`, but :56 and :61 redirect every container, whatever it mounts.

**The same mistake elsewhere.** Seen once each, with a pod's own volume of that name. If it is a secret, or has one source, the patch fails, `failurePolicy: Ignore` goes on, and the container is redirected without the CA. If ca.crt is its first or third source, the pod is refused with 422.

**Fix.** The policy changes only a token volume whose second source is `ca.crt`, and redirects only the containers that mount it.

**Cost.** Other containers stay at kube-apiserver.

**Test.** `TestManagedClusterSendsALabelledPodToTheCacheThatItsManifestsRun`, whose new cases were not run without the fix, and `bugs/scripts/label_redirects_without_authority.py`.
