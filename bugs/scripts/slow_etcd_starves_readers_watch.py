"""Right: a watch that a cache forwards lags about as much as etcd does, whatever the caller's rights.

etcd's answers reach a cache with TLS 1.2 s late, at full bandwidth. A plain reader watches keys outside the cache's prefix, which get 100
puts in 5 s. It must have all of them 10 s after the last. With CONTROL=1 an administrator watches.
"""

import contextlib
import queue
import socket
import threading
import time

from callers import CONTROL, Callers, https
from etcdrig import BASE, ETCDS, FULL, SIDE, TOOLS, Kv, etcd, launch, main, need, pod, until, url

WATCHER, LINK, LAG, PUTS = "admin" if CONTROL else "dashboard", BASE + 9, 1.2, 100
is_slow = threading.Event()


def start(work, *args):
    threading.Thread(target=work, args=args, daemon=True).start()


def take(source, pieces, lag):
    with contextlib.suppress(OSError):
        while piece := source.recv(1 << 16):
            pieces.put((time.monotonic() + lag * is_slow.is_set(), piece))
    pieces.put(None)


def give(pieces, target):
    with contextlib.suppress(OSError):
        for due, piece in iter(pieces.get, None):
            time.sleep(max(0, due - time.monotonic()))
            target.sendall(piece)
        target.shutdown(socket.SHUT_RDWR)


def link(listener):
    while True:
        near, far = listener.accept()[0], socket.socket()
        if far.connect_ex(("127.0.0.1", ETCDS[0])):
            near.close()
            continue
        for source, target, lag in (near, far, 0), (far, near, LAG):
            target.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            start(take, source, pieces := queue.Queue(), lag)
            start(give, pieces, target)


def check(rig):
    etcd(rig)
    kv, callers = Kv(ETCDS[0]), Callers(rig, "--reader", "dashboard")
    kv.put("/registry/pods/a/web", pod("web"))
    start(link, socket.create_server(("127.0.0.1", LINK)))
    callers.cache(FULL, "--etcd-listen", f"127.0.0.1:{SIDE}", upstream=url(LINK))
    keys = ["--cacert", "pki/ca.crt", "--cert", f"pki/{WATCHER}.crt", "--key", f"pki/{WATCHER}.key"]
    launch(rig, "watcher", TOOLS / "bin/etcdctl", "--endpoints", https(SIDE), *keys, "watch", "--prefix", "/services/")
    shown = (rig.dir / "watcher.log").read_text
    need(until(lambda: kv.put("/services/first", "hello") and "hello" in shown(), 20, 0.2), "the watch does not work")

    is_slow.set()
    time.sleep(2)
    for number in range(PUTS):
        kv.put(f"/services/{number}", "counted")
        time.sleep(0.05)
    until(lambda: shown().count("counted") == PUTS, 10, 0.2)
    count = shown().count("counted")
    return [f"with etcd {LAG} s away, the watch has {count} of {PUTS} events 10 s after the last put"] * (count != PUTS)


main(check)
