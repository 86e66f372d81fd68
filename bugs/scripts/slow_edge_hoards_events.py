"""An edge that is slower than its feed stays within twice its data, --window-bytes and --slice-bytes, also while it joins its slices again.

40 nodes watch 4 MB of pods, which change at 40 MB/s. The edge's link is down for a second, and then carries a little less than the
changes need, as if the edge were short of processor time. It may refuse or send its watchers away, but must not grow without limit.
CONTROL=1 leaves the link fast after that second.
"""

import threading

from etcdrig import Kv
from alone import *

NODES, POD_BYTES, WRITES_PER_SECOND, LINK = 40, 100_000, 400, BASE + 15
SECONDS, LIMITS = int(os.environ.get("SECONDS_OF_LOAD", 45)), os.environ.get("LIMITS", "--window-bytes 128MiB --slice-bytes 32MiB")
ALLOWED_MIB = 2 * 4 + 128 + 2 * 32 + 400  # The last is for the program, its buffers and its allocator.


def background(work, *args):
    def run():
        try:
            work(*args)
        except BROKEN:
            pass

    threading.Thread(target=run, daemon=True).start()


class Link:
    """A proxy to the store. `rate` limits what each connection brings back."""

    def __init__(self):
        self.rate, self.is_up, self.sockets, self.carried = None, True, [], 0
        background(self.accept, socket.create_server(("127.0.0.1", LINK)))

    def accept(self, listener):
        while near := listener.accept()[0]:
            if self.is_up:
                self.sockets += [near, far := socket.create_connection(("127.0.0.1", STORE))]
                for each in (near, far):
                    each.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                background(self.carry, near, far), background(self.carry, far, near)
            else:
                near.close()

    def carry(self, source, sink):
        due = time.monotonic()
        while data := source.recv(1 << 18):
            sink.sendall(data)
            self.carried += len(data)
            if self.rate:
                due = max(due, time.monotonic() - 0.1) + len(data) / self.rate
                time.sleep(max(0, due - time.monotonic()))
        sink.shutdown(socket.SHUT_RDWR)

    def cut(self, seconds):
        self.is_up = False
        for each in self.sockets:
            background(each.shutdown, socket.SHUT_RDWR)
        time.sleep(seconds)
        self.is_up = True


def write(first, step):
    kv, began = Kv(STORE), time.monotonic()
    for i in range(first, 10**9, step):
        time.sleep(max(0, began + i / WRITES_PER_SECOND - time.monotonic()))
        kv.put(f"/registry/pods/default/p{i % NODES}", pod(f"p{i % NODES}", f"n{i % NODES}", POD_BYTES))


def follow(node):
    while True:
        with begin(EDGE, f"/api/v1/pods?watch=true&allowWatchBookmarks=true&fieldSelector=spec.nodeName=n{node}", 600) as answer:
            while answer.read1(1 << 20):
                pass
        time.sleep(1)


def check(rig):
    rig.store()
    link = Link()
    edge = rig.spawn(EDGE, "cache", "--edge", "--upstream", url(LINK), *LIMITS.split())
    for first in range(8):
        background(write, first, 8)
    rig.ready(EDGE)
    for node in range(NODES):
        background(follow, node)
    time.sleep(3)
    before = link.carried
    time.sleep(4)
    needed = (link.carried - before) / 4
    need(needed > 10e6, f"the feed carries only {needed / 1e6:.0f} MB/s")
    link.rate = None if os.environ.get("CONTROL") else 0.85 * needed
    link.cut(1)
    sizes = []
    for _ in range(SECONDS // 5):
        time.sleep(5)
        sizes.append(resident_mib(edge))
    window = metric(EDGE, "tidemark_cache_window_bytes") / 2**20
    print(f"  the feed needs {needed / 1e6:.0f} MB/s. The edge's MiB, every 5 s: {sizes}. Its window has {window:.0f}")
    return [f"the edge grew to {max(sizes)} MiB on 4 MB of data"] * (max(sizes) > ALLOWED_MIB)


main(check)
