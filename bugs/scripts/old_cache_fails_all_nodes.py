"""During an upgrade, one misshapen pod fails only its own node's list, as it does with either release alone.

The members are upgraded first, so the store runs $TIDEMARK and the full cache $RELEASED (0.5.0). A pod on n1 was overwritten before that with
one whose spec is a string. A cache of 0.5.0 that starts afterwards must serve n2. CONTROL=1: the store runs $RELEASED too.
"""

import alone
from alone import *
from damage import store_of_0_5

RELEASED = Path(os.environ.get("RELEASED", "")).resolve()


def check(rig):
    need(RELEASED.is_file(), "RELEASED must name the binary of 0.5.0")
    if os.environ.get("CONTROL") == "1":
        alone.TIDEMARK = RELEASED
    store = store_of_0_5(rig)
    rig.put("/registry/pods/default/web", pod("web", "n1"))
    rig.put("/registry/pods/default/other", pod("other", "n2"))
    rig.put("/registry/pods/default/web", json.dumps({"kind": "Pod", "spec": json.dumps({"nodeName": "n1"})}))
    rig.kill(store)
    rig.store()
    alone.TIDEMARK = RELEASED
    rig.cache(FULL)
    own, other = (get(FULL, f"/api/v1/pods?fieldSelector=spec.nodeName={node}") for node in ("n1", "n2"))
    need(own[0] == 500, f"n1's list gives {own[0]}")
    return [f"n2's list gives {other[0]}: {json.loads(other[1])['message'][:200]}"] if other[0] != 200 else []


main(check)
