"""A new member votes once it has caught up, also while the store takes writes.

A member is added behind a proxy that delays by 120 ms, as a distant site or a slow disk would, while four clients write about 100 times
a second each. It serves, and is never more than a moment behind. CONTROL=1 delays by 5 ms.
"""

import os
import queue
import socket
import threading
import time

from etcdrig import BASE, Kv, main, until, url

DELAY = 0.005 if os.environ.get("CONTROL") == "1" else 0.12
NEW, PROXY = BASE + 3, BASE + 4


def background(work, *args):
    def quietly():
        try:
            work(*args)
        except OSError:
            pass

    threading.Thread(target=quietly, daemon=True).start()


def carry(source, sink):
    pieces = queue.Queue()

    def deliver():
        while (piece := pieces.get())[1]:
            time.sleep(max(0, piece[0] - time.monotonic()))
            sink.sendall(piece[1])
        sink.shutdown(socket.SHUT_RDWR)

    sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    background(deliver)
    while data := source.recv(1 << 16):
        pieces.put((time.monotonic() + DELAY, data))
    pieces.put((0, b""))


def join(near):
    with near:
        far = socket.create_connection(("127.0.0.1", NEW))
        background(carry, near, far)
        carry(far, near)
        time.sleep(2 * DELAY)


def proxy(server):
    while True:
        background(join, server.accept()[0])


def check(rig):
    rig.three_stores()
    stop = threading.Event()

    def write(kv):
        while not stop.wait(0.005):
            kv.call("KV/Put", f1="/key", f2="x")

    background(proxy, socket.create_server(("127.0.0.1", PROXY)))
    for _ in range(4):
        background(write, Kv(BASE))
    rig.run("member", "add", "new", url(PROXY), "--endpoints", url(*rig.stores))
    members = ",".join([f"s{port}={url(port)}" for port in rig.stores] + [f"new={url(PROXY)}"])
    rig.spawn(NEW, "store", "--data-dir", "new", "--name", "new", "--members", members)
    rig.ready(NEW)
    votes = lambda: not any(it[5] for it in Kv(BASE).call("Cluster/MemberList").each(2))
    if until(votes, 30, 0.2):
        return []
    behind = Kv(BASE).call("Maintenance/Status").revision - Kv(NEW).call("Maintenance/Status").revision
    stop.set()
    print("once the writes end, it", "gets its vote" if until(votes, 5) else "still has no vote")
    return [f"after 30 s it is ready and {max(behind, 0)} revisions behind, but has no vote"]


main(check)
