"""Right: when a CRD is deleted, its kind's watchers get the deletion of every object, as at kube-apiserver. No later list can tell them.

A cache with only the Kubernetes API has a watcher of a custom kind with three objects. The cache's first connection pauses for 3 s, while
that of its long watch works. The CRD is deleted meanwhile. The watcher must get three deletions. CONTROL=1 has no pause.
"""

from api_only import *


def check(rig):
    flowing, numbers = threading.Event(), itertools.count()
    deletions = lambda watcher: sum(it["type"] == "DELETED" for it in watcher.events)

    def hold():
        is_first = next(numbers) == 0
        return lambda _: None, lambda _: is_first and flowing.wait()

    flowing.set()
    start_cluster(rig)
    path = rig.define("Widget", {})
    Relay(BALANCER, lambda: [API], hold)
    start_cache(rig, CACHE, BALANCER)
    revision = from_memory(rig, CACHE, path)["metadata"]["resourceVersion"]
    ours, direct = (Watcher(rig, port, path, revision) for port in (CACHE, API))
    for name in "abc":
        rig.write(path, {"apiVersion": "shop.example/v1", "kind": "Widget", "metadata": {"name": name}})
    need(until(lambda: len(ours.events) == 3, 10), "the watch does not work")
    if not CONTROL:
        flowing.clear()
        threading.Timer(3, flowing.set).start()
    rig.write(f"{DEFINITIONS}/widgets.shop.example", None, "DELETE")
    need(until(lambda: deletions(direct) == 3, 10), "kube-apiserver's watcher lacks the deletions too")
    until(lambda: ours.error or deletions(ours) == 3, 20)
    if deletions(ours) == 3:
        return []
    outcome = ours.error["code"] if ours.error else "no error"
    return [f"the watcher got {deletions(ours)} of 3 deletions and then {outcome}, and its next list gets {read(rig, CACHE, path).status}"]


main(check)
