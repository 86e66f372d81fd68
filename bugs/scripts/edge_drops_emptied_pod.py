"""For a write made under 0.5.0, an edge looks a pod's last good version up in the history (docs/collections.md), so caches agree.

The store runs $RELEASED (0.5.0), and a pod on n1 is overwritten with {}. Nothing is compacted. An edge must answer a list by its label with a 500,
and not with a 200 that lacks the pod.
"""

import alone
from alone import *

RELEASED = Path(os.environ.get("RELEASED", "")).resolve()


def check(rig):
    rig.program_for_puts = os.environ["RELEASED"]
    need(RELEASED.is_file(), "RELEASED must name the binary of 0.5.0")
    alone.TIDEMARK = RELEASED
    rig.store()
    alone.TIDEMARK = TIDEMARK
    for value in ('{"metadata":{"labels":{"app":"web"}},"spec":{"nodeName":"n1"}}', "{}"):
        rig.put("/registry/pods/default/web", value)
    rig.cache(EDGE, "--edge")
    status, body = get(EDGE, "/api/v1/namespaces/default/pods?labelSelector=app=web")
    return [f"the list is {status} {body[:200]}"] * (status != 500)


main(check)
