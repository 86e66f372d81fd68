"""Right: a strategic merge patch that replaces a pod template's securityContext stores it, as on kube-apiserver 1.34, or is refused.

kube-apiserver has defaulted that member to {}, so there the directive always finds something to replace.
CONTROL=1 creates the deployment with `securityContext: {}`.
"""

import json

from alone import FULL, main, need
from plain_use import CONTROL, apply, kubectl, must, served

DEPLOYMENTS = "/apis/apps/v1/namespaces/default/deployments"


def check(rig):
    rig.store()
    rig.cache(FULL)
    need(apply(rig, more='[[collection]]\ngroup = "apps"\nplural = "deployments"\n').returncode == 0, "not declared")
    served(DEPLOYMENTS)
    pod = {"containers": [{"name": "c", "image": "i"}]} | ({"securityContext": {}} if CONTROL else {})
    must("POST", DEPLOYMENTS, {"metadata": {"name": "d"}, "spec": {"template": {"spec": pod}}})
    patch = {"spec": {"replicas": 2, "template": {"spec": {"securityContext": {"$patch": "replace", "runAsNonRoot": True}}}}}
    done = kubectl(rig, "patch", "deployment", "d", "-p", json.dumps(patch))
    stored = must("GET", DEPLOYMENTS + "/d")["spec"]["template"]["spec"].get("securityContext")
    is_right = done.returncode != 0 or stored == {"runAsNonRoot": True}
    return [] if is_right else [f"kubectl says {(done.stdout + done.stderr).strip()!r}, and the securityContext is {stored}"]


main(check)
