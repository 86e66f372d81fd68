"""Right: a watch from a fresh list is served. Only a revision that two histories have issued may be refused (docs/guarantees.md).

A store is founded again by mistake, and runs until it has compacted its first revision. A cache starts then. The store gets its own
directory back, and the cache follows that. With CONTROL=1 the cache starts before that compaction.
"""

import json

from alone import FULL, get, main, need, pod, until, url
from operator_rig import CONTROL, PORTS, Members, tool

PORT = PORTS[0]


def listed():
    status, body = get(FULL, "/api/v1/pods", 5)
    answer = json.loads(body) if status == 200 else {"metadata": {}, "items": []}
    return answer["metadata"].get("resourceVersion"), [it["metadata"]["name"] for it in answer["items"]]


def put_and_list(rig, name):
    rig.put(f"/registry/pods/d/{name}", pod(name))
    need(until(lambda: name in listed()[1], 30), f"the cache does not list {name}")


def check(rig):
    members, directory = Members(rig, [PORT], "--history-age", "10m" if CONTROL else "1s"), rig.dir / f"s{PORT}"
    members.start(PORT)
    members.ready()
    members.stop(PORT)
    volume = directory.rename(rig.dir / "volume")
    members.start(PORT)
    need(until(lambda: tool(rig, "found", "--endpoints", url(PORT))[0] == 0, 20), "the store was not founded again")
    members.ready()
    # Every write lets the history move on.
    until(lambda: rig.put("/other", "x") and False, 10, 0.2)
    rig.cache(FULL)
    put_and_list(rig, "lost")

    members.stop(PORT)
    members.wipe(PORT)
    volume.rename(directory)
    # It stands for a cluster, which does not skip ahead when it starts.
    members.flags = ("--trust-lone-disk",)
    members.start(PORT)
    members.ready()
    put_and_list(rig, "first")
    put_and_list(rig, "second")
    revision = until(lambda: listed()[0], 20)
    put_and_list(rig, "third")
    body = get(FULL, f"/api/v1/pods?watch=1&timeoutSeconds=1&resourceVersion={revision}")[1]
    errors = [it["object"]["message"] for it in map(json.loads, body.splitlines()) if it["type"] == "ERROR"]
    return [f"a watch from a fresh list got {it!r}" for it in errors]


main(check)
