"""Right: with only the Kubernetes API, informers go on after a kube-apiserver freezes (docs/managed-kubernetes.md).

Each connection of a cache to kube-apiserver carries 600 KB/s. That of its long watch stops for good, and a config map of 900 KB is
written, which takes 1.5 s on a new one. The cache's watcher must get it within 45 s. CONTROL=1 writes 100 KB instead.
"""

from api_only import *

MAPS, BYTES_PER_SECOND = f"{DEFAULT}/configmaps", 600_000


def check(rig):
    long_watches = []

    def hold():
        flowing = threading.Event()
        flowing.set()

        def on_sent(data):
            # Only the long watch, and requests that are over by then, ask for this protocol in their handshake.
            if b"\x08http/1.1" in data:
                long_watches.append(flowing)

        return on_sent, lambda data: flowing.wait() and time.sleep(len(data) / BYTES_PER_SECOND)

    start_cluster(rig)
    Relay(BALANCER, lambda: [API], hold)
    start_cache(rig, CACHE, BALANCER)
    watcher = Watcher(rig, CACHE, MAPS, from_memory(rig, CACHE, MAPS)["metadata"]["resourceVersion"])
    rig.write(MAPS, {"metadata": {"name": "small"}})
    need(until(lambda: watcher.events, 10), "the watch does not work")
    for flowing in (before := list(long_watches)):
        flowing.clear()
    rig.write(MAPS, {"metadata": {"name": "large"}, "data": {"text": "x" * (100_000 if CONTROL else 900_000)}})
    until(lambda: watcher.error or len(watcher.events) == 2, 45)
    if len(watcher.events) == 2:
        return []
    outcome = watcher.error["code"] if watcher.error else "nothing"
    return [
        f"the cache opened its long watch {len(long_watches) - len(before)} times, and its watcher got {outcome} in place of the change"
    ]


main(check)
