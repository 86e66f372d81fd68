"""Right: the pages of a list go on at any cache (docs/guarantees.md, promise 2), while kube-apiserver still has that revision.

A client takes the first page of a custom kind from a cache with only the Kubernetes API. kube-apiserver pauses for 3 s just as it asks
the same cache for the second. The CRD never changes. It must get the rest, and no 410. CONTROL=1 lists config maps in the same way.
"""

from urllib.parse import quote

from api_only import *


def check(rig):
    start_cluster(rig)
    path, head = rig.define("Widget", {"size": {"type": "string"}}), {"apiVersion": "shop.example/v1", "kind": "Widget"}
    if CONTROL:
        path, head = f"{DEFAULT}/configmaps", {}
    for name in "abcd":
        rig.write(path, head | {"metadata": {"name": name}})
    start_cache(rig)
    token = from_memory(rig, CACHE, f"{path}?limit=2")["metadata"]["continue"]
    second = f"{path}?limit=2&continue={quote(token)}"
    rig.api.send_signal(signal.SIGSTOP)
    threading.Timer(3, rig.api.send_signal, [signal.SIGCONT]).start()
    answer = until(lambda: (it := read(rig, CACHE, second)).status != 429 and it, 30, 1)
    need(answer, "the cache keeps saying 429")
    need(until(lambda: read(rig, CACHE, second).status == 200, 20), "the token does not work afterwards either")
    if answer.status != 200 or [it["metadata"]["name"] for it in answer.json()["items"]] != ["c", "d"]:
        return [f"the second page got {answer.status} {answer.body[:140]!r}, though the same token worked afterwards"]
    return []


main(check)
