"""Right: after `kubectl drain` says that a node is drained, the node is unschedulable, as on kube-apiserver.

kubectl cordons by a strategic merge patch, and goes on to delete the pods if that fails. CONTROL=1 cordons first, by a merge patch.
"""

from alone import FULL, main, need
from plain_use import CONTROL, kubectl, must

PODS = "/api/v1/namespaces/default/pods"


def check(rig):
    rig.store()
    rig.cache(FULL)
    must("POST", "/api/v1/nodes", {"metadata": {"name": "worker-1"}})
    must("POST", PODS, {"metadata": {"name": "web"}, "spec": {"nodeName": "worker-1", "containers": [{"name": "c", "image": "web"}]}})
    if CONTROL:
        need(
            kubectl(rig, "patch", "node", "worker-1", "--type", "merge", "-p", '{"spec":{"unschedulable":true}}').returncode == 0,
            "no patch",
        )
    done = kubectl(rig, "drain", "worker-1", "--force", "--timeout", "20s")
    is_cordoned = must("GET", "/api/v1/nodes/worker-1").get("spec", {}).get("unschedulable")
    left = len(must("GET", PODS)["items"])
    if is_cordoned and not left:
        return []
    return [
        f"kubectl exits with {done.returncode} and says {done.stdout.splitlines()[-1:]}; {left} pods are left; unschedulable is {is_cordoned}"
    ]


main(check)
