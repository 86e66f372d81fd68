"""Right: with only the Kubernetes API, informers resume after kube-apiservers restart one at a time (docs/managed-kubernetes.md).

A cache's connections are down for up to 16 s. Meanwhile a config map is written, and etcd is compacted at its latest revision, as before a
defragmentation. kube-apiserver still resumes a watch from before that, so the cache's watcher must get the change. CONTROL=1 does not compact.
"""

from api_only import *

MAPS = f"{DEFAULT}/configmaps"


def check(rig):
    servers = [API]

    def unless_down(_):
        if not servers:
            raise ConnectionResetError

    start_cluster(rig)
    Relay(BALANCER, lambda: servers, lambda: (unless_down, unless_down))
    start_cache(rig, CACHE, BALANCER)
    keep_writing(rig)
    watcher = Watcher(rig, CACHE, MAPS, from_memory(rig, CACHE, MAPS)["metadata"]["resourceVersion"])
    rig.write(MAPS, {"metadata": {"name": "first"}})
    need(until(lambda: watcher.events, 10), "the watch does not work")
    servers.clear()
    revision = rig.write(MAPS, {"metadata": {"name": "second"}})["metadata"]["resourceVersion"]
    if not CONTROL:
        # kube-apiservers tell each other of their compactions by this key.
        rig.etcdctl("put", "compact_rev_key", revision)
        rig.etcdctl("compact", revision)
        exact = f"{MAPS}?resourceVersionMatch=Exact&resourceVersion={watcher.revision}"
        need(until(lambda: read(rig, API, exact).status == 410, 25), "kube-apiserver has not heard of the compaction")
    time.sleep(15 if CONTROL else 1)
    servers.append(API)
    need(not is_too_old(resume(rig, API, MAPS, watcher.revision)), "kube-apiserver refuses the resume too")
    until(lambda: watcher.error or len(watcher.events) == 2, 40)
    if len(watcher.events) == 2:
        return []
    return [f"the watcher got {watcher.error['code'] if watcher.error else 'nothing'}, where kube-apiserver resumes its watch"]


main(check)
