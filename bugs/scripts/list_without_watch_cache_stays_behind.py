"""Right: with only the API, a list with resourceVersion=0 lacks the latest change only "until the next proof, which that list asks for"
(journal/bugs/managed_list_shows_part_of_revision.md).

kube-apiserver has no watch cache, and other kinds are written five times a second. A config map is deleted, and a watcher at the cache is
told. Within 30 s, lists with resourceVersion=0 must lack it. CONTROL=1 leaves the watch cache on.
"""

from api_only import *

MAPS = f"{DEFAULT}/configmaps"
ANY = f"{MAPS}?resourceVersion=0"


def check(rig):
    start_cluster(rig, f"--watch-cache={CONTROL}")
    rig.write(MAPS, {"metadata": {"name": "a"}})
    keep_writing(rig)
    start_cache(rig)
    watcher = Watcher(rig, CACHE, MAPS, from_memory(rig, CACHE, ANY)["metadata"]["resourceVersion"])
    rig.write(f"{MAPS}/a", None, "DELETE")
    need(until(lambda: watcher.events, 10), "the watcher is not told")
    need(not read(rig, API, ANY).json()["items"], "kube-apiserver still lists it")
    if until(lambda: (it := read(rig, CACHE, ANY)).status == 200 and not it.json()["items"], 30, 1):
        return []
    need(from_memory(rig, CACHE, ANY)["items"], "the cache refused the lists")
    return [
        f"30 s after its watcher got the deletion, the cache still lists the object, and /readyz gives {read(rig, CACHE, '/readyz').status}"
    ]


main(check)
