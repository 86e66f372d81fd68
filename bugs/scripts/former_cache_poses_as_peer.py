"""A cache must take no copy from a process that etcd no longer lets write.

The former cache reads etcd through a relay that begins to divert the writes of its offer. The old offer stays in etcd. A new cache must
then read etcd itself. CONTROL=1 leaves the writes alone, and the new cache must then take the copy.
"""

import os
import socket
import threading
import time

from etcdrig import *

RELAY, CONTROL, is_revoked = BASE + 9, os.environ.get("CONTROL"), [False]
# Only the caches' offers have this in their keys, and only a write ends the key with an address.
OFFER = b"_127.0.0.1:%d" % FULL


def relay():
    server = socket.create_server(("127.0.0.1", RELAY))

    def pump(source, sink, is_request):
        try:
            while data := source.recv(1 << 20):
                sink.sendall(
                    data.replace(b"tidemark_peers_", b"nobodies_peers_") if is_request and is_revoked[0] and OFFER in data else data
                )
        except OSError:
            pass

    while True:
        near, far = server.accept()[0], socket.create_connection(("127.0.0.1", ETCDS[0]))
        for arguments in ((near, far, True), (far, near, False)):
            threading.Thread(target=pump, args=arguments, daemon=True).start()


def check(rig):
    etcd(rig)
    Kv(ETCDS[0]).put("/registry/pods/d/p", pod("p"))
    threading.Thread(target=relay, daemon=True).start()
    rig.spawn(FULL, "cache", "--upstream", url(RELAY), "--peers", "always")
    rig.ready(FULL)
    time.sleep(3)
    is_revoked[0], taken = not CONTROL, 0
    for _ in range(4):
        taker = rig.cache(FULL2, "--peers", "always")
        need(names(FULL2) == ["p"], "the new cache does not list")
        taken += metric(FULL2, "tidemark_cache_keys_from_peers_total")
        rig.kill(taker)
    need(taken or not CONTROL, "the new cache takes nothing even from a cache that may write")
    return ["a new cache took its copy from a process that can only read the offers in etcd"] * bool(taken and not CONTROL)


main(check)
