"""Right: with only the Kubernetes API, informers resume after kube-apiservers freeze or restart one at a time (docs/managed-kubernetes.md).

A cache loses the connection of its long watch. The next one stops for good after 1 MB, as if its kube-apiserver froze, and all others work.
Three of six large config maps are changed.
The cache's watcher must get that within 45 s, or WAIT. CONTROL=1 stops no connection.
"""

from api_only import *

MAPS = f"{DEFAULT}/configmaps"


def check(rig):
    long_watches, freezes = [], []

    def hold():
        is_lost, received = threading.Event(), [0]

        def on_sent(data):
            # Only the long watch, and requests that are over by then, ask for this protocol in their handshake.
            if b"\x08http/1.1" in data:
                long_watches.append(is_lost)

        def on_received(data):
            if is_lost.is_set():
                raise ConnectionResetError
            received[0] += len(data)
            if received[0] > 1_000_000 and is_lost in long_watches and freezes:
                freezes.pop().wait()

        return on_sent, on_received

    start_cluster(rig)
    for number in range(6):
        rig.write(MAPS, {"metadata": {"name": f"large-{number}"}, "data": {"text": "x" * 500_000}})
    Relay(BALANCER, lambda: [API], hold)
    start_cache(rig, CACHE, BALANCER)
    keep_writing(rig)
    watcher = Watcher(rig, CACHE, MAPS, from_memory(rig, CACHE, MAPS)["metadata"]["resourceVersion"])
    rig.write(MAPS, {"metadata": {"name": "first"}})
    need(until(lambda: watcher.events, 10), "the watch does not work")
    freezes += [threading.Event()] * (not CONTROL)
    for is_lost in long_watches:
        is_lost.set()
    # These make a connection that only watches freeze too.
    for number in range(3):
        rig.write(f"{MAPS}/large-{number}", {"data": {"changed": "yes"}}, "PATCH")
    began, readiness = time.monotonic(), set()

    def is_over():
        readiness.add(read(rig, CACHE, "/readyz").status)
        return watcher.error or len(watcher.events) == 4

    until(is_over, int(os.environ.get("WAIT", "45")), 0.5)
    took = time.monotonic() - began
    if len(watcher.events) == 4:
        print(f"  the changes came after {took:.1f} s")
        need(not freezes, "no connection has frozen")
        return []
    outcome = watcher.error["code"] if watcher.error else "nothing"
    return [f"{took:.0f} s after three writes the watcher has got {outcome} in their place; /readyz gave {sorted(readiness)}"]


main(check)
