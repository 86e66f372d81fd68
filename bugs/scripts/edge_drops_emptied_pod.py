"""For a write made under 0.5.0, an edge looks a pod's last good version up in the history (docs/collections.md), so caches agree.

Under $RELEASED (0.5.0), a pod on n1 is overwritten with {}. Nothing is compacted. An edge must answer a list by its label with a 500,
and not with a 200 that lacks the pod.
"""

from alone import *
from damage import old_history


def check(rig):
    with old_history(rig):
        for value in ('{"metadata":{"labels":{"app":"web"}},"spec":{"nodeName":"n1"}}', "{}"):
            rig.put("/registry/pods/default/web", value)
    rig.cache(EDGE, "--edge")
    status, body = get(EDGE, "/api/v1/namespaces/default/pods?labelSelector=app=web")
    return [f"the list is {status} {body[:200]}"] * (status != 500)


main(check)
