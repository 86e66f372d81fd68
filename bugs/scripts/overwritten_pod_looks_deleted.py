"""A pod is overwritten with JSON that is not that pod. Its node's next list must fail and name the key, or hold the pod. Without it the node stops the pod.

Each sort of value has a node of its own. A cache and an edge that start afterwards are asked.
CONTROL=1 overwrites each pod with a new version of itself.
The store refuses such a value, so it is written under 0.5.0 ($RELEASED), before the upgrade.
"""

from alone import *
from damage import old_history

VALUES = {
    "no-kind": {"replicas": 3},
    "empty": {},
    "kind-with-labels": {"kind": "ConfigMap", "apiVersion": "v1", "metadata": {"labels": {"app": "shop"}}},
    "kind-with-phase": {"kind": "PersistentVolumeClaim", "apiVersion": "v1", "status": {"phase": "Bound"}},
    "other-name": {"kind": "Pod", "apiVersion": "v1", "metadata": {"name": "else"}, "spec": {"nodeName": "elsewhere"}},
    "other-namespace": {"kind": "Pod", "apiVersion": "v1", "metadata": {"namespace": "else"}},
    "other-version": {"kind": "Pod", "apiVersion": "v2", "spec": {"placement": {"node": "other-version"}}},
}


def check(rig):
    with old_history(rig):
        for name in VALUES:
            seen = rig.put(f"/registry/pods/web/{name}", pod(name, name))
        for name, value in VALUES.items():
            rig.put(f"/registry/pods/web/{name}", pod(name, name, new="yes") if os.environ.get("CONTROL") else json.dumps(value))
    rig.cache(FULL)
    rig.cache(EDGE, "--edge")
    faults = []
    for name in VALUES:
        path, short = f"/api/v1/pods?fieldSelector=spec.nodeName={name}", []
        for who, port in {"full cache": FULL, "edge": EDGE}.items():
            status, body = get(port, path)
            short += [who] * (status == 200 and not json.loads(body)["items"])
        told = [
            json.loads(line).get("type") for line in get(FULL, f"{path}&watch=1&timeoutSeconds=1&resourceVersion={seen}")[1].splitlines()
        ]
        print(f"  {name}: its watch got {told}; a 200 without the pod from {short or 'nobody'}")
        faults += [name] * bool(short or "DELETED" in told)
    return [f"the node's list is a 200 without its pod after: {', '.join(faults)}"] * bool(faults)


main(check)
