"""Right: a watch gets 410 only if it dates from before a change to its CRD (docs/kubernetes-operations.md), so `kubectl get -w` works after it.

A CRD gets a new field, five times. 2.5 s after each change, `kubectl get -w` lists the resource through the cache, and watches from that
list's revision. It asks for tables, so both requests are forwarded. CONTROL=1 leaves the CRD alone. PEER=1 asks kube-apiserver.
"""

from rig import *

CRD = "/apis/apiextensions.k8s.io/v1/customresourcedefinitions/widgets.shop.example"


def check(rig):
    rig.start()
    path = rig.define("Widget", {})
    rig.write(path, {"apiVersion": "shop.example/v1", "kind": "Widget", "metadata": {"name": "a"}})
    if os.environ.get("USED") == "1":
        rig.settle(path)
    kubectl = rig.kubectl_argv(rig.kubeconfig(API if os.environ.get("PEER") == "1" else CACHE))
    rig.run(*kubectl, "get", "widgets")
    faults = []
    for number in range(5):
        versions = rig.call(API, CRD).json()["spec"]["versions"]
        versions[0]["schema"]["openAPIV3Schema"].setdefault("properties", {})[f"field{number}"] = {"type": "string"}
        if os.environ.get("CONTROL") != "1":
            rig.write(CRD, {"spec": {"versions": versions}}, "PATCH")
        time.sleep(2.5)
        done = rig.attempt(*kubectl, "get", "widgets", "-w", "--request-timeout=2s")
        said = (done.stdout + done.stderr).decode()
        print(f"  kubectl exits with {done.returncode}: {said!r}")
        if any(word in said for word in ("Expired", "too old", "another form")):
            faults.append(f"kubectl get -w, begun 2.5 s after change {number + 1}, says {said[-200:]!r}")
    return faults


main(check)
