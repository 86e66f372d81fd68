"""Right: a watch from a fresh list is served. Only a revision that two histories have issued may be refused (docs/guarantees.md).

Two of three members go down, the third is overruled, and a cache follows it. That member then loses its disk, and the two return. The
operator starts it empty and runs `member disk-lost`, so the first history goes on, and the cache follows that again.
With CONTROL=1 nobody is overruled.
"""

import json
import time

from alone import FULL, get, main, need, pod, until, url
from operator_rig import CONTROL, PORTS, Members, tool

FIRST, *OTHERS = PORTS


def listed():
    status, body = get(FULL, "/api/v1/pods", 5)
    if status != 200:
        return 0, []
    answer = json.loads(body)
    return answer["metadata"]["resourceVersion"], [it["metadata"]["name"] for it in answer["items"]]


def put(rig, name):
    rig.put(f"/registry/pods/d/{name}", pod(name))
    need(until(lambda: name in listed()[1], 30), f"the cache does not list {name}")


def check(rig):
    members = Members(rig)
    members.start(*PORTS)
    members.ready()
    rig.cache(FULL)
    put(rig, "first")

    members.kill(*OTHERS)
    if not CONTROL:
        overruled = until(lambda: tool(rig, "overrule", "--accept-data-loss", "--endpoints", url(FIRST))[0] == 0, 30, 1)
        need(overruled, "the overrule was refused")
        put(rig, "second")
    members.kill(FIRST)
    members.wipe(FIRST)
    members.start(*PORTS)
    need(tool(rig, "member", "disk-lost", "--endpoints", url(FIRST))[0] == 0, "the member did not take the order")
    members.ready()
    put(rig, "third")

    refusals = []
    for name in "abcde":
        time.sleep(1)
        revision = until(lambda: listed()[0], 20)
        put(rig, name)
        body = get(FULL, f"/api/v1/pods?watch=1&timeoutSeconds=1&resourceVersion={revision}")[1]
        print(f"  from {revision}: {body[:260]!r}")
        refusals += [it["object"]["message"] for it in map(json.loads, body.splitlines()) if it["type"] == "ERROR"]
    code = tool(rig, "status", "--endpoints", url(*PORTS), "--cache-urls", url(FULL))[0]
    return [f"{len(refusals)} of 5 watches from a fresh list got {refusals[0]!r}, and status exits with {code}"] if refusals else []


main(check)
