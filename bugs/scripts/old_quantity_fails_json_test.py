"""Right: a JSON patch may test for the value that a get has just shown, and two answers at one resourceVersion show the same spec.

The pod has `cpu: "0.5"`, as 0.8.0 stored it and as a put over etcd v3 does. CONTROL=1 stores "500m".
"""

import json

from alone import FULL, STORE, main
from etcdrig import Kv
from writing import CONTROL, JSON_PATCH, call, must

POD, CPU = "/api/v1/namespaces/default/pods/a", "/spec/containers/0/resources/limits/cpu"


def cpu_of(pod):
    return pod["spec"]["containers"][0]["resources"]["limits"]["cpu"]


def check(rig):
    rig.store()
    rig.cache(FULL)
    container = {"name": "c", "image": "i", "resources": {"limits": {"cpu": "500m" if CONTROL else "0.5"}}}
    Kv(STORE).put("/registry/pods/default/a", json.dumps({"metadata": {"uid": "a"}, "spec": {"containers": [container]}, "status": {}}))
    read, patched = must("GET", POD), must("PATCH", POD, {})
    faults = []
    if read["metadata"]["resourceVersion"] == patched["metadata"]["resourceVersion"] and cpu_of(read) != cpu_of(patched):
        faults.append(f"at one version a get shows {cpu_of(read)} and a patch {cpu_of(patched)}")
    patch = [{"op": "test", "path": CPU, "value": cpu_of(must("GET", POD))}, {"op": "replace", "path": CPU, "value": "2"}]
    status, _ = call("PATCH", POD, patch, kind=JSON_PATCH)
    return faults + [f"a patch that tests for what was read got {status}"] * (status != 200)


main(check)
