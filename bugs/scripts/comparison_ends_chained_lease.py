"""Right: while a cache compares its state with etcd's, "leases are still renewed" (docs/guarantees.md).

One cache stands in front of etcd, and a second follows the first. A plain writer renews a lease of 4 s at the second with etcdctl. The first
cache's connections to etcd are reset once, and it compares 32 MB over a link of 4 MB/s. etcd runs throughout. The lease's key must stay.
With CONTROL=1 an administrator holds the lease.
"""

import contextlib
import socket
import threading
import time

from callers import CONTROL, Callers, https
from etcdrig import BASE, ETCDS, FULL, FULL2, SIDE, SIDE2, TOOLS, Kv, etcd, launch, main, need, pod, until, url

HOLDER, KEY, LINK = "admin" if CONTROL else "app", "/services/app", BASE + 9
connections, is_thin = [], threading.Event()


def end(*sockets):
    for it in sockets:
        with contextlib.suppress(OSError):
            it.shutdown(socket.SHUT_RDWR)


def copy(source, target):
    with contextlib.suppress(OSError):
        while piece := source.recv(1 << 16):
            time.sleep(len(piece) / 4e6 * is_thin.is_set())
            target.sendall(piece)
    end(source, target)


def link(listener):
    while True:
        near, far = listener.accept()[0], socket.socket()
        if far.connect_ex(("127.0.0.1", ETCDS[0])):
            near.close()
            continue
        connections.append(near)
        for ends in (near, far), (far, near):
            ends[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            threading.Thread(target=copy, args=ends, daemon=True).start()


def check(rig):
    etcd(rig)
    kv, callers = Kv(ETCDS[0]), Callers(rig, "--writer", "app")
    for number in range(320):
        kv.put(f"/registry/pods/a/p{number}", pod(f"p{number}", pad=100_000))
    threading.Thread(target=link, args=(socket.create_server(("127.0.0.1", LINK)),), daemon=True).start()
    callers.cache(FULL, "--etcd-listen", f"127.0.0.1:{SIDE}", upstream=url(LINK))
    callers.cache(FULL2, "--etcd-listen", f"127.0.0.1:{SIDE2}", upstream=https(SIDE))
    lease = kv.call("Lease/LeaseGrant", f1=4)[2]
    kv.put(KEY, "up", lease)
    keys = ["--cacert", "pki/ca.crt", "--cert", f"pki/{HOLDER}.crt", "--key", f"pki/{HOLDER}.key"]
    launch(rig, "holder", TOOLS / "bin/etcdctl", "--endpoints", https(SIDE2), *keys, "lease", "keep-alive", f"{lease:x}")

    def is_gone() -> bool:
        return not kv.call("KV/Range", f1=KEY)[4]

    need(not until(is_gone, 6, 0.5), "the lease ends by itself")
    is_thin.set()
    end(*connections)
    began = time.monotonic()
    if until(is_gone, 15, 0.2):
        return [f"{time.monotonic() - began:.1f} s after the reset, the renewed lease and its key were gone"]
    return []


main(check)
