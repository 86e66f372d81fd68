"""Right: a lease whose holder never stops renewing it outlives a restart of the store. "Any member takes any lease request", a cache passes them on, and
"after a loss of the majority, every lease starts its TTL afresh" (operations-store.md). Of the cache's comparison the manual says only that consistent reads wait.

The store has one member and $KEYS (200,000) pods of 5 KB, and is restarted with SIGTERM, as in an upgrade. The cache reaches it over a link of 1 Gbit/s.
Holders renew leases through the cache, five times a second. CONTROL=1: they renew at the member, over the same link.
Case `loopback`: no link. Case `three`: three members are killed and started together. Case `etcd`: etcd never stops, and only the connections are reset.
"""

import contextlib
import os
import socket
import sys
import threading
import time

from alone import BROKEN
from bulk import fill
from etcdrig import *

CASE, LINK, KEYS, TTLS = sys.argv[1:], BASE + 9, int(os.environ.get("KEYS", 200_000)), (2, 3, 5, 10, 15)
PORT, connections = LINK if os.environ.get("CONTROL") == "1" else SIDE, []


def copy(source, target):
    with contextlib.suppress(OSError):
        free_at = 0
        while piece := source.recv(1 << 20):
            free_at = max(free_at, time.monotonic() - 0.02) + len(piece) * 8e-9
            time.sleep(max(0, free_at - time.monotonic()))
            target.sendall(piece)
    end(source, target)


def end(*sockets):
    for it in sockets:
        with contextlib.suppress(OSError):
            it.shutdown(socket.SHUT_RDWR)


def link(listener, port):
    while True:
        near = listener.accept()[0]
        try:
            far = socket.create_connection(("127.0.0.1", port))
        except OSError:
            near.close()
            continue
        connections.append(near)
        for ends in ((near, far), (far, near)):
            ends[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            threading.Thread(target=copy, args=ends, daemon=True).start()


def check(rig):
    start = rig.three_stores if CASE == ["three"] else lambda: [rig.store()]
    stores = etcd(rig, 1, "--quota-backend-bytes", 4 << 30) if CASE == ["etcd"] else start()
    real = rig.stores[0]
    threading.Thread(target=link, args=(socket.create_server(("127.0.0.1", LINK)), real), daemon=True).start()
    template = pod("NAME", "n1", 600, filler="a line of a pod's spec, " * 180)
    fill(real, ((f"/registry/pods/d/p{i}", template.replace("NAME", f"p{i}")) for i in range(KEYS)))
    upstream = url(*rig.stores) if CASE in (["loopback"], ["three"]) else url(LINK)
    rig.spawn(FULL, "cache", "--upstream", upstream, "--etcd-listen", f"127.0.0.1:{SIDE}"), rig.ready(FULL)
    answered = {ttl: [] for ttl in TTLS}

    def hold(ttl):
        kv = Kv(PORT)
        lease = kv.call("Lease/LeaseGrant", f1=ttl)[2]
        kv.put(f"/locks/{ttl}", "held", lease)
        while True:
            with contextlib.suppress(*BROKEN):
                if Kv(PORT, 1).call("Lease/LeaseKeepAlive", f1=lease):
                    answered[ttl].append(time.monotonic())
            time.sleep(0.2)

    held = lambda: {int(it[1].split(b"/")[-1]) for it in Kv(real).call("KV/Range", f1="/locks/", f2="/locks0").each(2)}
    [threading.Thread(target=hold, args=(ttl,), daemon=True).start() for ttl in TTLS]
    time.sleep(4)
    need(held() == set(TTLS), "a lease ended before the restart")
    if CASE == ["etcd"]:
        end(*connections)
    elif CASE == ["three"]:
        [it.kill() for it in stores], rig.kill(*stores)
    else:
        stores[0].terminate(), stores[0].wait()
    time.sleep(0.05)
    stopped = time.monotonic()
    CASE == ["etcd"] or start()
    back = time.monotonic()
    need(until(lambda: all(times[-1] > stopped for times in answered.values()), 90), "no renewal is answered")
    first = min(at for times in answered.values() for at in times if at > stopped)
    print(f"the store was down for {back - stopped:.1f} s, and the first renewal was answered {first - back:.1f} s after it was ready")
    time.sleep(1)
    lost = sorted(set(TTLS) - held())
    return [f"the leases of {lost} s ended and their keys are deleted, although their holders never stopped renewing"] * bool(lost)


main(check)
