"""For a write made under 0.5.0, a cache looks a pod's last good version up in the history (docs/collections.md), so caches agree.

Under $RELEASED (0.5.0), a pod on n1 is overwritten with {}. Nothing is compacted. A cache that starts after the store's upgrade must
answer n1's list with a 500, and not with a 200 that lacks the pod.
"""

from alone import *
from damage import old_history

KEY = "/registry/pods/default/web"


def pods(port, options=""):
    status, body = get(port, f"/api/v1/pods?fieldSelector=spec.nodeName=n1{options}")
    return status, [it["metadata"]["name"] for it in json.loads(body).get("items", [])]


def check(rig):
    with old_history(rig):
        good = rig.put(KEY, pod("web", "n1"))
        rig.put(KEY, "{}")
    rig.cache(FULL)
    late = pods(FULL)
    need(pods(FULL, f"&resourceVersion={good}&resourceVersionMatch=Exact") == (200, ["web"]), "the history is gone")
    return [f"n1's list is {late} at a cache that has just started"] * (late[0] != 500)


main(check)
