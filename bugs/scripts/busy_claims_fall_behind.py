"""Right: with only the API, a cache "lists a resource at its first read, and then holds one watch of it" (docs/managed-kubernetes.md).

kube-apiserver is 50 ms away from the cache. A claim and a config map are each changed 600 times. A watcher at the cache must have the
claim's last change within 10 s of the config map's. With CONTROL=1 a lease takes the claim's place.
"""

from api_only import *

CHANGES = 600
CLAIM = {"accessModes": ["ReadWriteOnce"], "resources": {"requests": {"storage": "1Gi"}}}
MAPS = f"{DEFAULT}/configmaps"
BUSY = "/apis/coordination.k8s.io/v1/namespaces/default/leases" if CONTROL else f"{DEFAULT}/persistentvolumeclaims"


def check(rig):
    start_cluster(rig)
    keep_writing(rig)
    Relay(BALANCER, lambda: [API], lambda: (lambda _: time.sleep(0.05), lambda _: None))
    start_cache(rig, CACHE, BALANCER)
    rig.write(MAPS, {"metadata": {"name": "a"}})
    rig.write(BUSY, {"metadata": {"name": "a"}, "spec": {} if CONTROL else CLAIM})
    maps, busy = (Watcher(rig, CACHE, path, from_memory(rig, CACHE, path)["metadata"]["resourceVersion"]) for path in (MAPS, BUSY))
    resource = BUSY.rpartition("/")[2]
    conn, lists, began = rig.connect(API), rig.lists_served(resource), time.monotonic()
    for number in range(CHANGES):
        for path in (BUSY, MAPS):
            need(ask(conn, f"{path}/a", "PATCH", {"metadata": {"labels": {"n": str(number)}}}).status == 200, "a write has failed")
    print(f"  the writes took {time.monotonic() - began:.0f} s")
    need(until(lambda: len(maps.events) == CHANGES, 20), "the config map's watcher is behind too")
    began = time.monotonic()
    until(lambda: len(busy.events) == CHANGES, 10)
    seen = len(busy.events)
    answer = read(rig, CACHE, BUSY)
    print(f"  a list gets {answer.status} at memory's revision {answer.headers['Tidemark-Revision']}")
    print(f"  /readyz gives {read(rig, CACHE, '/readyz').status}")
    until(lambda: len(busy.events) == CHANGES or busy.error, 40)
    print(f"  after {time.monotonic() - began:.0f} s it has {len(busy.events)} changes, and the error {busy.error}")
    print(f"  kube-apiserver has served {rig.lists_served(resource) - lists} lists of {resource}")
    return [f"10 s after the last write, the watcher had {seen} of {CHANGES} changes"] * (seen < CHANGES)


main(check)
