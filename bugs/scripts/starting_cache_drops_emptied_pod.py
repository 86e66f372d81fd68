"""For a write made under 0.5.0, a cache looks a pod's last good version up in the history (docs/collections.md), so caches agree.

The store runs $RELEASED (0.5.0), and a pod on n1 is overwritten with {}. Nothing is compacted. A cache that was running answers n1's
list with a 500. One that starts afterwards must too, and not with a 200 that lacks the pod. With the argument "upgraded" the store is
upgraded before that cache starts.
"""

import alone
from alone import *

RELEASED = Path(os.environ.get("RELEASED", "")).resolve()
KEY = "/registry/pods/default/web"


def pods(port, options=""):
    status, body = get(port, f"/api/v1/pods?fieldSelector=spec.nodeName=n1{options}")
    return status, [it["metadata"]["name"] for it in json.loads(body).get("items", [])]


def check(rig):
    rig.program_for_puts = os.environ["RELEASED"]
    need(RELEASED.is_file(), "RELEASED must name the binary of 0.5.0")
    alone.TIDEMARK = RELEASED
    store = rig.store()
    alone.TIDEMARK = TIDEMARK
    good = rig.put(KEY, pod("web", "n1"))
    rig.cache(FULL)
    need(pods(FULL) == (200, ["web"]), "the good pod was not listed")
    rig.put(KEY, "{}")
    need(pods(FULL)[0] == 500, "the running cache takes {} for a pod")
    if sys.argv[1:] == ["upgraded"]:
        store.terminate()
        store.wait()
        rig.store()
    rig.cache(FULL2)
    late = pods(FULL2)
    need(pods(FULL2, f"&resourceVersion={good}&resourceVersionMatch=Exact") == (200, ["web"]), "the history is gone")
    return [f"n1's list is {late} at a cache that has just started, and {pods(FULL)[0]} at one that was running"] * (late[0] != 500)


main(check)
