"""Right: a cache may show Tidemark's store kubeadm's `apiserver-etcd-client.crt` (docs/kubernetes.md, deploy/kubernetes/static-pod.yaml),
and a watch from a list is not "too old" (docs/guarantees.md: Revisions of several events).

A cache has that `--upstream-cert`. Two pods are deleted in one revision. A client lists, and watches from the list's revision, which must
not get 410. With CONTROL=1 the cache shows a certificate of `tidemark certs --cache`.
"""

import json
import subprocess

from alone import FULL, STORE, main, need, pod
from callers import CONTROL, Callers


def check(rig):
    callers, name = Callers(rig), "cache" if CONTROL else "kubeadm"
    issue = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=kube-apiserver-etcd-client -CA ca.crt"
    issue += " -CAkey ca.key -keyout kubeadm.key -out kubeadm.crt -addext basicConstraints=CA:FALSE -addext extendedKeyUsage=clientAuth"
    subprocess.run(issue.split(), cwd=rig.dir / "pki", capture_output=True, check=True)
    callers.store()
    for it in "abc":
        need(callers.etcdctl("kubeadm", STORE, "put", f"/registry/pods/default/{it}", pod(it))[0], "kube-apiserver could not write")
    callers.cache(FULL, "--upstream-ca", "pki/ca.crt", "--upstream-cert", f"pki/{name}.crt", "--upstream-key", f"pki/{name}.key")
    need(callers.etcdctl("admin", STORE, "del", "/registry/pods/default/a", "/registry/pods/default/c") == (True, "2"), "no deletion")
    status, body = callers.call("admin", "GET", "/api/v1/pods")
    need(status == 200, f"the list gave {status}")
    revision = json.loads(body)["metadata"]["resourceVersion"]
    status, body = callers.call("admin", "GET", f"/api/v1/pods?watch=1&timeoutSeconds=1&resourceVersion={revision}")
    return [f"a watch from a list's revision is too old: {body[:250]!r}"] if status == 410 or b'"code":410' in body else []


main(check)
