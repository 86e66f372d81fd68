"""In front of etcd, a cache on a thin link catches up after a short outage about as fast as the link carries what it missed.

The link carries 20 Mbit/s. While it is down, etcd takes 12,000 writes of 5 KB, and then 200 a second. CONTROL=1 misses 1,900, which one watch fetches.
"""

import socket
import threading
import time

from bulk import calls, field
from etcdrig import *

RATE, REVS = float(os.environ.get("MBIT", 20)) * 125_000, 1900 if os.environ.get("CONTROL") else int(os.environ.get("REVS", 12000))
WRITES = int(os.environ.get("WRITES", 200))
PROXY, PAD = BASE + 1, int(os.environ.get("PAD", 5000))


class Link:
    def __init__(self):
        self.is_up, self.sockets, self.carried, self.free_at, self.lock = True, [], 0, 0.0, threading.Lock()
        threading.Thread(target=self.accept, args=(socket.create_server(("127.0.0.1", PROXY)),), daemon=True).start()

    def accept(self, server):
        while near := server.accept()[0]:
            if not self.is_up:
                near.close()
                continue
            far = socket.socket()
            far.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 65536)
            far.connect(("127.0.0.1", ETCDS[0]))
            self.sockets += [near, far]
            for source, sink in ((near, far), (far, near)):
                sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=self.copy, args=(source, sink, source is far), daemon=True).start()

    def copy(self, source, sink, is_shaped):
        try:
            while data := source.recv(16384):
                if is_shaped:
                    with self.lock:
                        self.free_at = due = max(self.free_at, time.monotonic() - 0.01) + len(data) / RATE
                        self.carried += len(data)
                    time.sleep(max(0, due - time.monotonic()))
                sink.sendall(data)
        except OSError:
            pass
        self.end(source, sink)

    def end(self, *sockets):
        for it in sockets:
            try:
                it.shutdown(socket.SHUT_RDWR)
            except OSError:
                pass


def check(rig):
    etcd(rig, 1, "--unsafe-no-fsync", "--advertise-client-urls", url(PROXY))
    Kv(ETCDS[0]).put("/registry/pods/default/first", pod("first"))
    link, rig.stores = Link(), [PROXY]
    rig.cache(FULL)
    need(names(FULL), "no list")
    link.is_up = False
    link.end(*link.sockets)
    puts = [field(1, f"/registry/pods/default/p{i}") + field(2, pod(f"p{i}", "n1", PAD)) for i in range(3000)]
    calls(ETCDS[0], "KV/Put", (puts[i % 3000] for i in range(REVS)))
    needed = REVS * len(puts[0]) / (RATE - WRITES * len(puts[0]))

    def write():
        kv, began = Kv(ETCDS[0]), time.monotonic()
        for turn in range(10**9 if WRITES else 0):
            time.sleep(max(0, began + turn / WRITES - time.monotonic()))
            kv.put(f"/registry/pods/default/p{turn % 3000}", pod(f"p{turn % 3000}", "n1", PAD))

    threading.Thread(target=write, daemon=True).start()
    link.is_up, link.carried, began = True, 0, time.monotonic()
    is_back = until(lambda: get(FULL, "/api/v1/pods?fieldSelector=spec.nodeName=none", 5)[0] == 200, 4 * needed + 10, 0.2)
    took = time.monotonic() - began
    print(
        f"  missed {REVS * len(puts[0]) >> 20} MiB ({needed:.0f} s of the link); back: {bool(is_back)} after {took:.0f} s and {link.carried >> 20} MiB"
    )
    print(f"  feed moves {metric(FULL, 'tidemark_cache_feed_moves_total')}, refills {metric(FULL, 'tidemark_cache_refills_total')}")
    return [f"the cache refused reads for {took:.0f} s, where the link needs {needed:.0f} s"] * (took > 2 * needed + 5)


main(check)
