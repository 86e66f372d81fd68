"""Right: after a wrong copy "all watchers relist" (docs/deployment.md), so no client keeps it.

A relay changes one key's name on its way from etcd to the giver. A cache of 0.7.0 follows the giver, and a client lists there. The taker finds the wrong copy.
The client goes on resuming at the cache of 0.7.0, and must get 410. CONTROL=1 has that cache run this build.
"""

import contextlib
import os
import socket
import threading
import time

from etcdrig import BASE, ETCDS, FULL, FULL2, SIDE, Kv, etcd, main, metric, names, need, pod, until, url
from plain_settings import CONTROL, listed, resumed

RELAY, CHAINED, falsifies = BASE + 9, BASE + 1, [True]
os.environ["RELEASED"] = os.environ["RELEASED_0_7"]


def relay():
    server = socket.create_server(("127.0.0.1", RELAY))

    def pump(source, sink):
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 20):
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
    rig.spawn(FULL, "cache", "--upstream", url(RELAY), "--peers", "always", "--etcd-listen", f"127.0.0.1:{SIDE}", "--state-dir", "giver")
    need(until(lambda: names(FULL), 20), "the giver has no copy")
    falsifies[0] = False
    rig.spawn(CHAINED, "cache", "--upstream", url(SIDE), is_released=not CONTROL)
    rig.ready(CHAINED)
    time.sleep(3)
    held = listed(CHAINED)
    need(held and held[0] == ["pod-rear"], f"the chained cache lists {held}")
    rig.spawn(FULL2, "cache", "--upstream", url(ETCDS[0]), "--peers", "always", "--state-dir", "taker")
    need(until(lambda: metric(FULL2, "tidemark_cache_wrong_peer_copies_total"), 20), "the wrong copy was not found")
    for _ in range(15):
        store.put("/registry/pods/d/other", pod("other"))
        time.sleep(1)
    holds, there, truth = resumed(CHAINED, held), names(CHAINED), names(FULL2)
    return [f"after a resume the client holds {holds}, its cache lists {there}, and etcd has {truth}"] * (holds not in (None, truth))


main(check)
