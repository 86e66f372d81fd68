"""Right: with only the API, "a list or watch of a resource that the cache may list and watch" comes from memory (docs/managed-kubernetes.md).

kube-apiserver 1.33 runs with ConsistentListFromCache off, so it asks etcd for no progress, and the watch cache of a quiet kind stays at
that kind's last change. A list of that kind at revision 0 must come from memory within 30 s. CONTROL=1 leaves the gate on.
"""

from api_only import *

MAPS = f"{DEFAULT}/configmaps"


def check(rig):
    start_cluster(rig)
    rig.kill(rig.api)
    gate = f"--feature-gates=ConsistentListFromCache={str(CONTROL).lower()}"
    start_api(rig, API, gate, program=TOOLS / "kubernetes-1.33/kube-apiserver")
    rig.write(MAPS, {"metadata": {"name": "a"}})
    keep_writing(rig)
    start_cache(rig)
    is_served = until(lambda: read(rig, CACHE, f"{MAPS}?resourceVersion=0").headers["Tidemark-Revision"], 30, 1)
    return ["no list of a quiet kind comes from memory in 30 s"] * (not is_served)


main(check)
