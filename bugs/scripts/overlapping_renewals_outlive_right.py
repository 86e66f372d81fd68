"""Right: renewing a lease takes the permission to write one of its keys (docs/security.md), and otherwise gets a TTL of 0.

In front of etcd, a writer keeps a config map on a lease of 3 s, and renews it every 20 ms. etcd is 0.1 s away. The operator takes the writer out
of the collection's `writers`. Its renewals must then be refused, and the lease must end. With CONTROL=1 it has one renewal under way at a time.
"""

import contextlib
import itertools
import socket
import threading
import time

from callers import CONTROL, Callers
from etcdrig import BASE, ETCDS, FULL, SIDE, Kv, etcd, main, need, pb, until, url
from member_relay import Relay

KEY, UNDER_WAY = "/registry/configmaps/default/leader", 1 if CONTROL else 64


def connect(callers: Callers, name: str) -> Kv:
    tls, plain = callers.tls(name), socket.create_connection
    tls.set_alpn_protocols(["h2"])
    socket.create_connection = lambda *args: tls.wrap_socket(plain(*args), server_hostname="127.0.0.1")
    try:
        return Kv(SIDE)
    finally:
        socket.create_connection = plain


def keep_renewing(client: Kv, lease: int) -> None:
    client.open("Lease/LeaseKeepAlive")
    with contextlib.suppress(OSError):
        for sent in itertools.count(1):
            client.send(pb(f1=lease))
            time.sleep(0.02)
            if sent >= UNDER_WAY:
                client.receive()


def check(rig):
    def name_writer(name: str) -> None:
        (rig.dir / "kinds.toml").write_text(f'[[collection]]\nplural = "configmaps"\nwriters = ["{name}"]\n')
        rig.run("collections", "apply", "kinds.toml", "--endpoints", url(ETCDS[0]))

    etcd(rig)
    kv, callers = Kv(ETCDS[0]), Callers(rig, "--writer", "old")
    name_writer("old")
    link = Relay(BASE + 9, ETCDS[0])
    callers.cache(FULL, "--etcd-listen", f"127.0.0.1:{SIDE}", upstream=url(BASE + 9))
    link.delay = 0.1
    old = connect(callers, "old")
    lease = old.call("Lease/LeaseGrant", f1=3)[2]
    old.put(KEY, "{}", lease)
    threading.Thread(target=keep_renewing, args=(old, lease), daemon=True).start()
    time.sleep(1)
    name_writer("new")
    need("not among the writers" in callers.etcdctl("old", SIDE, "put", KEY, "{}")[1], "the former writer's put is not refused")
    if until(lambda: not kv.call("KV/Range", f1=KEY)[4], 20, 0.5):
        return []
    return ["20 s after its puts were refused, a former writer still renews the lease of 3 s that holds only the guarded object"]


main(check)
