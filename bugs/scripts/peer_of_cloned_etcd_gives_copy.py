"""A cache must not take its copy from a cache that follows another etcd, even one that began as a copy of its own.

etcd's disk is copied, and both halves run. Cache 1 stays with A, and cache 2's address for etcd now leads to B. Cache 1 is then paused until
A has compacted, so it copies again, while both etcds are at the same revision. CONTROL=1 gives cache 1 `--peers never`.
"""

import json
import os
import shutil
import signal
import socket
import threading
import time

from etcdrig import *

A, B, RELAY, KEY = ETCDS[0], ETCDS[1], BASE + 9, "/registry/pods/d/p"
target = [A]


def relay():
    server = socket.create_server(("127.0.0.1", RELAY))

    def pump(source, sink):
        try:
            while data := source.recv(1 << 20):
                sink.sendall(data)
            sink.shutdown(socket.SHUT_RDWR)
        except OSError:
            sink.close()

    while True:
        near = server.accept()[0]
        try:
            far = socket.create_connection(("127.0.0.1", target[0]))
        except OSError:
            near.close()
            continue
        for pair in ((near, far), (far, near)):
            threading.Thread(target=pump, args=pair, daemon=True).start()


def head(port):
    return Kv(port).call("KV/Range", f1="a").revision


def level():
    for port in (A, B):
        while head(port) < max(head(A), head(B)):
            Kv(port).put("/other", "")


def check(rig):
    [first] = etcd(rig)
    Kv(A).put(KEY, pod("p", "before"))
    threading.Thread(target=relay, daemon=True).start()
    one = rig.cache(FULL, "--peers", "never" if os.environ.get("CONTROL") else "always")
    rig.spawn(FULL2, "cache", "--upstream", url(RELAY), "--peers", "always")
    rig.ready(FULL2)
    time.sleep(2)
    first.terminate()
    first.wait()
    target[0] = B
    shutil.copytree(rig.dir / f"e{A}", rig.dir / f"e{B}")
    for port in (A, B):
        spawn_etcd(rig, port, [port])
    for port in (A, B):
        healthy(port)
    time.sleep(4)
    for port in (FULL, FULL2):
        rig.ready(port)
    level()
    one.send_signal(signal.SIGSTOP)
    for port, node in ((A, "in-a"), (B, "in-b")):
        store = Kv(port)
        store.put(KEY, pod("p", node))
        # More than the sockets hold, so that the paused cache's watch falls behind.
        for _ in range(int(os.environ.get("WRITES", 1500))):
            store.put("/registry/filler", "x" * 30000)
    Kv(A).call("KV/Compact", f1=head(A))
    time.sleep(float(os.environ.get("PAUSE", 25)))
    level()
    one.send_signal(signal.SIGCONT)
    need(until(lambda: metric(FULL, "tidemark_cache_refills_total") > 1, 30), "cache 1 did not copy again")
    time.sleep(5)
    status, body = get(FULL, "/api/v1/pods")
    need(status == 200, f"the list gave {status}")
    served = json.loads(body)["items"][0]["spec"]["nodeName"]
    counts = [metric(FULL, f"tidemark_cache_{it}_total") for it in ("keys_from_peers", "wrong_peer_copies")]
    print(f"revisions {head(A)} and {head(B)}; keys from peers and wrong copies: {counts}; cache 1 serves {served}")
    return (
        [] if served == "in-a" else [f"a consistent list at the cache of etcd A shows a pod on {served}, which only etcd B has ever held"]
    )


main(check)
