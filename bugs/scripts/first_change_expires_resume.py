"""Right: a watch is "too old" only "when an event that it still needs is no longer kept" (docs/guarantees.md), also with only the API.

A CRD is installed and listed, and its first objects are created at once, as a chart does. A client then resumes from the list, and from the first
object, at a cache that has yet to follow the kind. kube-apiserver serves both resumes. CONTROL=1 puts one other write before the first object.
"""

from api_only import *

HATS = "/apis/shop.example/v1/namespaces/default/hats"


def check(rig):
    start_cluster(rig)
    version = {"name": "v1", "served": True, "storage": True, "schema": {"openAPIV3Schema": {"type": "object"}}}
    spec = {"group": "shop.example", "scope": "Namespaced", "names": {"plural": "hats", "kind": "Hat"}, "versions": [version]}
    rig.write(DEFINITIONS, {"metadata": {"name": "hats.shop.example"}, "spec": spec})
    need(until(lambda: rig.call(API, HATS).status == 200, 30), "the CRD is not served")
    listed = rig.call(API, HATS).json()["metadata"]["resourceVersion"]
    if CONTROL:
        rig.write(f"{DEFAULT}/configmaps", {"metadata": {"name": "between"}})
    first, _ = (
        rig.write(HATS, {"apiVersion": "shop.example/v1", "kind": "Hat", "metadata": {"name": it}})["metadata"]["resourceVersion"]
        for it in "ab"
    )
    need(CONTROL or int(first) == int(listed) + 1, "another write came between")
    keep_writing(rig)
    time.sleep(6)
    start_cache(rig)
    from_memory(rig, CACHE, f"{DEFAULT}/pods?resourceVersion=0")
    need(not is_too_old(resume(rig, API, HATS, listed, 1)), "kube-apiserver refuses too")
    return [
        f"a resume from {it} gets 410, though kube-apiserver serves it"
        for it in (listed, first)
        if is_too_old(resume(rig, CACHE, HATS, it))
    ]


main(check)
