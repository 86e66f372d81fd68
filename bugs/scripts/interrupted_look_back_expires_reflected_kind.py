"""Right: after a restart of all caches, informers resume as far back as kube-apiserver remembers (docs/managed-kubernetes.md).

A new cache with only the Kubernetes API gets a resume from before its start. For the 3 s in which it fetches the missed change, the balancer
closes new connections. Afterwards the same resume must be served, as it is by kube-apiserver. CONTROL=1 closes none.
"""

from api_only import *

MAPS = f"{DEFAULT}/configmaps"


def check(rig):
    servers = [API]
    start_cluster(rig)
    revision = rig.write(MAPS, {"metadata": {"name": "held"}})["metadata"]["resourceVersion"]
    rig.write(MAPS, {"metadata": {"name": "missed"}})
    Relay(BALANCER, lambda: servers)
    start_cache(rig, CACHE, BALANCER)
    from_memory(rig, CACHE, MAPS)
    if not CONTROL:
        servers.clear()
        threading.Timer(3, servers.append, [API]).start()
    resume(rig, CACHE, MAPS, revision)
    time.sleep(6)
    need(not is_too_old(resume(rig, BALANCER, MAPS, revision)), "kube-apiserver refuses the resume too")
    events = resume(rig, CACHE, MAPS, revision)
    if is_too_old(events):
        return ["with every connection working again, the cache gives 410 to a resume that kube-apiserver serves"]
    need(any(it["object"]["metadata"].get("name") == "missed" for it in events), "the resume lacks the missed change")
    return []


main(check)
