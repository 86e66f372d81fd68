"""Right: `defaults` is "a field's value in an object that lacks it" (docs/collections.md), so a pod that names no scheduler is selected by the declared one.

CONTROL=1 puts the pod over etcd v3.
"""

import json

from alone import FULL, STORE, main
from etcdrig import Kv
from writing import CONTROL, apply, collections_file, must

PODS = "/api/v1/namespaces/default/pods"
POD = {"metadata": {"name": "a"}, "spec": {"containers": [{"name": "c", "image": "i"}]}}


def check(rig):
    rig.store()
    apply(
        rig,
        collections_file(rig, '[[collection]]\nplural = "pods"\nowner = "spec.nodeName"\ndefaults = { "spec.schedulerName" = "mine" }\n'),
    )
    rig.cache(FULL)
    Kv(STORE).put("/registry/pods/default/a", json.dumps(POD)) if CONTROL else must("POST", PODS, POD)
    faults = (
        [] if must("GET", f"{PODS}?fieldSelector=spec.schedulerName=mine")["items"] else ["the declared scheduler does not see the pod"]
    )
    if must("DELETE", f"{PODS}?fieldSelector=spec.schedulerName!=mine")["items"]:
        faults.append("a deletion of the other schedulers' pods took it")
    return faults


main(check)
