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
    one = rig.cache(FULL, "--peers", "never" if os.environ.get("CONTROL") else "always", "--log-level", "info,tidemark_mirror=debug")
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
    taken_before = metric(FULL, "tidemark_cache_keys_from_peers_total")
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
    taken = metric(FULL, "tidemark_cache_keys_from_peers_total") - taken_before
    print(f"revisions {head(A)} and {head(B)}; cache 1 took {taken} keys from peers, and serves {served}")
    # The later check of the copy would mend the list, so what was taken counts too.
    if taken or served != "in-a":
        return [f"the cache of etcd A took {taken} keys from that of etcd B, and shows a pod on {served}"]
    was_refused = "not signed with the key of an offer in etcd" in (rig.dir / f"{FULL}.log").read_text()
    need(was_refused or os.environ.get("CONTROL"), "the caches never met, or were kept apart by something else than their offers")
    return []


main(check)
