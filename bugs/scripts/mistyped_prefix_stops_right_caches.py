"""A cache with a mistyped --prefix costs the other caches nothing once the store has objects, and no operator has to act.

A new, empty store. One of two caches has a mistyped --prefix, and a client lists there before the first object is written. Then a pod is
written, and that cache refuses everything. 15 s later, clients list at the healthy cache and watch from that list on a new connection.
CONTROL=1: nobody lists at the mistyped cache before the first object.
"""

from alone import *
from informer import listed

PODS = "/api/v1/pods?fieldSelector=spec.nodeName=n1"


def check(rig):
    rig.store()
    rig.cache(FULL), rig.cache(FULL2, "--prefix", "/regsitry/")
    need(listed(FULL, PODS), "the first list was refused")
    if os.environ.get("CONTROL") != "1":
        need(listed(FULL2, PODS), "the first list was refused")
    rig.put("/registry/pods/a/one", pod("one"))
    need(until(lambda: get(FULL2, PODS)[0] == 429 and get(FULL2, "/readyz")[0] == 503, 10), "the mistyped cache goes on serving")
    time.sleep(15)
    for _ in range(5):
        if not (held := listed(FULL, PODS)):
            return [f"the healthy cache refuses a list: {json.loads(get(FULL, PODS)[1])['message']}"]
        if b'"ERROR"' in (body := get(FULL, f"{PODS}&watch=1&timeoutSeconds=1&resourceVersion={held[1]}")[1]):
            return [f"the healthy cache refuses a watch from its own list: {json.loads(body)['object']['message']}"]
    return []


main(check)
