"""Right: a cache that finds its member behind follows another member (docs/guarantees.md, The five promises), and so does an edge.

An edge's own link is too thin for a burst of writes, so it tries all three members. The burst ends, and the link recovers. Then all that the edge's
present member sends comes to be 3.8 s late, while the other two are quick. The edge gets consistent lists for 20 s. CONTROL=1 leaves out the burst.
"""

import contextlib
import queue
import threading

from etcdrig import Kv
from alone import *

CONTROL = os.environ.get("CONTROL") == "1"
OWN = "/api/v1/pods?fieldSelector=spec.nodeName%3Dn1"


def background(task, *args) -> None:
    def run() -> None:
        with contextlib.suppress(*BROKEN, AttributeError):
            task(*args)

    threading.Thread(target=run, daemon=True).start()


class Link:
    """Relays `port` to `to`. What comes back is `delay` seconds late, and each connection brings at most `rate` bytes a second."""

    def __init__(self, port: int, to: int) -> None:
        self.to, self.delay, self.rate, self.brought = to, 0.0, None, 0
        background(self.accept, socket.create_server(("127.0.0.1", port)))

    def accept(self, listener) -> None:
        while True:
            near, far = listener.accept()[0], socket.create_connection(("127.0.0.1", self.to))
            for source, sink in (near, far), (far, near):
                sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                line = queue.SimpleQueue()
                background(self.take, source, line, source is far)
                background(self.give, line, sink)

    def take(self, source, line, is_back: bool) -> None:
        with contextlib.suppress(OSError):
            while piece := source.recv(1 << 14):
                line.put((time.monotonic() + self.delay * is_back, piece))
        line.put((0, b""))

    def give(self, line, sink) -> None:
        while (due := line.get())[1]:
            time.sleep(max(0, due[0] - time.monotonic()) + len(due[1]) / (self.rate or float("inf")))
            sink.sendall(due[1])
            self.brought += len(due[1])
        sink.shutdown(socket.SHUT_RDWR)


def write(pad: list[int]) -> None:
    kv = Kv(STORE)
    while True:
        kv.put("/registry/pods/default/a", pod("a", pad=pad[0]))
        time.sleep(0.05)


def check(rig):
    rig.three_stores()
    background(write, pad := [10])
    links = [Link(port + 12, port) for port in rig.stores]
    rig.stores = [port + 12 for port in rig.stores]
    rig.cache(EDGE, "--edge")
    moves = lambda: metric(EDGE, "tidemark_cache_feed_moves_total")
    need(get(EDGE, OWN)[0] == 200, "a list failed before any fault")
    if not CONTROL:
        before, pad[0] = moves(), 100_000
        for link in links:
            link.rate = 400_000
        need(until(lambda: get(EDGE, OWN) and moves() >= before + 2, 60), "the burst did not move the edge twice")
        pad[0] = 10
        for link in links:
            link.rate = None
    need(until(lambda: get(EDGE, OWN)[0] == 200, 20), "the edge did not recover from the burst")
    time.sleep(2)
    for link in links:
        link.brought = 0
    Kv(STORE).put("/registry/pods/default/large", pod("large", pad=400_000))
    need(get(EDGE, OWN)[0] == 200, "a list failed after the recovery")
    feeding = max(links, key=lambda it: it.brought)
    for step in range(1, 39):
        feeding.delay = step / 10
        background(get, EDGE, OWN)
        time.sleep(0.2)
    began, answers = time.monotonic(), []
    while (at := time.monotonic() - began) < 20:
        answers += [(at, get(EDGE, OWN)[0])] * (at > 5)
        time.sleep(0.25)
    refused = [at for at, status in answers if status != 200]
    if len(refused) < 3:
        return []
    return [
        f"the edge refused {len(refused)} of {len(answers)} consistent lists, the last after {refused[-1]:.0f} s, with two quick members at hand"
    ]


main(check)
