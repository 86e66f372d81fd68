"""Right: a cache with no proof of freshness fails /readyz after 3 s, and ends its watches after 10 s (docs/guarantees.md).

A cache with only the Kubernetes API loses the connection of its long watch, and the balancer takes no new ones, as when it drains or its
table is full. The other open connections go on working. A config map is written. Within 50 s the cache's watcher must get it, or have its
watch ended so that it can go elsewhere. CONTROL=1 has the balancer take new connections.
"""

from api_only import *

MAPS = f"{DEFAULT}/configmaps"


def check(rig):
    servers, long_watches = [API], []

    def hold():
        is_lost = threading.Event()

        def on_sent(data):
            # Only the long watch, and requests that are over by then, ask for this protocol in their handshake.
            if b"\x08http/1.1" in data:
                long_watches.append(is_lost)

        def on_received(_):
            if is_lost.is_set():
                raise ConnectionResetError

        return on_sent, on_received

    start_cluster(rig)
    Relay(BALANCER, lambda: servers, hold)
    start_cache(rig, CACHE, BALANCER)
    revision = from_memory(rig, CACHE, MAPS)["metadata"]["resourceVersion"]
    watch = send(
        connect(rig, CACHE), f"{MAPS}?watch=1&allowWatchBookmarks=true&timeoutSeconds=600&resourceVersion={revision}", headers=READER
    )
    need(watch.headers["Tidemark-Revision"] and long_watches, "the watch does not come from memory")
    if not CONTROL:
        servers.clear()
    for is_lost in long_watches:
        is_lost.set()
    rig.write(MAPS, {"metadata": {"name": "written"}})
    seconds, readiness = int(os.environ.get("WAIT", "50")), set()
    end = time.monotonic() + seconds
    with contextlib.suppress(*BROKEN):
        while b"BOOKMARK" in watch.readline():
            readiness.add(read(rig, CACHE, "/readyz").status)
            if time.monotonic() > end:
                return [f"{seconds} s after a write, the watch is open and has got only old bookmarks; /readyz gave {sorted(readiness)}"]
    return []


main(check)
