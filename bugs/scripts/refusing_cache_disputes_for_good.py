"""A cache whose --prefix is mistyped costs the other caches' watchers nothing once it refuses reads, and nobody gets a wrong list.

A new, empty store. One of two caches has a mistyped --prefix, and a client lists there before the first object is written. That makes it
the store's first prefix, so the other cache must say which command ends that. Then a pod is written, and the mistyped cache refuses everything.
15 s later, clients list at the healthy cache and watch from that list on a new connection. CONTROL=1: nobody lists at the mistyped cache.
"""

from alone import *
from informer import listed, move

PODS = "/api/v1/pods?fieldSelector=spec.nodeName=n1"


def check(rig):
    rig.store()
    rig.cache(FULL), rig.cache(FULL2, "--prefix", "/regsitry/")
    if os.environ.get("CONTROL") != "1":
        need(listed(FULL2, PODS), "the first list was refused")
    if not listed(FULL, PODS):
        if b"tidemark collections move --from /regsitry/ --to /registry/" not in (refusal := get(FULL, PODS)[1]):
            return [f"the refusal names no command: {refusal}"]
        move(rig, "/regsitry/", "/registry/")
    need(listed(FULL, PODS), "the first list was refused")
    rig.put("/registry/pods/a/one", pod("one"))
    need(until(lambda: get(FULL2, PODS)[0] == 429 and get(FULL2, "/readyz")[0] == 503, 10), "the mistyped cache goes on serving")
    time.sleep(15)
    need(listed(FULL, PODS)[0] == {"one"}, "the pod is not listed")
    refused = []
    for _ in range(5):
        body = get(FULL, f"{PODS}&watch=1&timeoutSeconds=1&resourceVersion={listed(FULL, PODS)[1]}")[1]
        refused += [json.loads(body)["object"]["message"]] if b'"ERROR"' in body else []
        time.sleep(2)
    need(get(FULL2, PODS)[0] == 429, "the mistyped cache serves again")
    return [f"{len(refused)} of 5 watches from a fresh list at the healthy cache fail: {refused[-1]}"] if refused else []


main(check)
