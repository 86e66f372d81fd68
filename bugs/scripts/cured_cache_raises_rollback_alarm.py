"""Right: a restart cures a cache with a wrong copy, and only a restore of etcd makes caches refuse all revisions until `tidemark accept-restore`.

A relay changes one key's name on its way from etcd to a cache, until that has its copy. A second cache follows that one, and a third follows etcd.
The first is restarted. etcd is never touched. CONTROL=1 changes nothing.
"""

import contextlib
import socket
import threading
import time

from etcdrig import BASE, ETCDS, FULL, FULL2, SIDE, Kv, etcd, main, metric, pod, url
from plain_settings import CONTROL, listed, resumed

RELAY, OTHER, falsifies = BASE + 9, BASE + 2, [not CONTROL]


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
    Kv(ETCDS[0]).put("/registry/pods/d/pod-real", pod("pod-real"))
    threading.Thread(target=relay, daemon=True).start()
    start = lambda: rig.spawn(FULL, "cache", "--upstream", url(RELAY), "--etcd-listen", f"127.0.0.1:{SIDE}", "--state-dir", "first")
    first = start()
    rig.ready(FULL)
    falsifies[0] = False
    rig.spawn(FULL2, "cache", "--upstream", url(SIDE), "--state-dir", "second")
    rig.ready(FULL2)
    rig.cache(OTHER, "--state-dir", "third")
    time.sleep(2)
    first.terminate()
    first.wait(40)
    start()
    rig.ready(FULL)
    time.sleep(15)
    held = listed(OTHER)
    Kv(ETCDS[0]).put("/registry/pods/d/later", pod("later"))
    refusing = [port for port in (FULL, FULL2, OTHER) if metric(port, "tidemark_cache_revisions_refused")]
    return [f"{len(refusing)} of 3 caches report a rollback, and the third refuses a watch from a new list"] * (
        resumed(OTHER, held) is None
    )


main(check)
