"""Right: after a wrong copy "every cache that was running ends its watches with 410 and refuses the revisions that it has served", so no client keeps it.

A relay changes one key's name on its way from etcd to the giver, until the giver has its copy. The taker finds that and ends its watches. A client lists again at
once, at the giver, which has not heard yet. Long after both have copied etcd, it watches from that list at the taker, as behind a balancer.
CONTROL=1 lists before the taker's start.
"""

import contextlib
import socket
import threading
import time

from etcdrig import BASE, ETCDS, FULL, FULL2, Kv, etcd, main, metric, names, need, pod, until, url
from plain_settings import CONTROL, listed, resumed

RELAY, falsifies = BASE + 9, [True]


def relay():
    server = socket.create_server(("127.0.0.1", RELAY))

    def pump(source, sink):
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 20):
                # The giver is to hear from the note alone, as if the finder could not write this key.
                data = data.replace(b"tidemark%wrong-copy", b"tidemark%wrong-copz")
                sink.sendall(data.replace(b"pod-real", b"pod-rear") if falsifies[0] else data)

    while True:
        near, far = server.accept()[0], socket.create_connection(("127.0.0.1", ETCDS[0]))
        for pair in ((near, far), (far, near)):
            pair[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            threading.Thread(target=pump, args=pair, daemon=True).start()


def check(rig):
    etcd(rig)
    store = Kv(ETCDS[0])
    store.put("/registry/pods/d/pod-real", pod("pod-real"))
    threading.Thread(target=relay, daemon=True).start()
    rig.spawn(FULL, "cache", "--upstream", url(RELAY), "--peers", "always", "--state-dir", "giver")
    rig.ready(FULL)
    falsifies[0] = False
    time.sleep(3)
    held = listed(FULL)
    rig.spawn(FULL2, "cache", "--upstream", url(ETCDS[0]), "--peers", "always", "--state-dir", "taker")
    need(until(lambda: metric(FULL2, "tidemark_cache_wrong_peer_copies_total"), 20, 0.005), "the wrong copy was not found")
    if not CONTROL:
        store.put("/registry/pods/d/other", pod("other"))
        held = listed(FULL)
    need("pod-rear" in held[0], "the giver had heard already")
    need(until(lambda: all("pod-real" in (names(it) or []) for it in (FULL, FULL2)), 20), "a cache did not copy etcd")
    time.sleep(5)
    store.put("/registry/pods/d/later", pod("later"))
    print("listed", held, "; the note:", store.call("KV/Range", f1="tidemark_etcd_history")[2, 5][-400:])
    holds, truth = {who: resumed(port, held) for who, port in (("giver", FULL), ("taker", FULL2))}, names(FULL2)
    return [
        f"after a resume at the {who} the client holds {it}, and etcd has {truth}" for who, it in holds.items() if it not in (None, truth)
    ]


main(check)
