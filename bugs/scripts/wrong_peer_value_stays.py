"""A restart must cure a cache, also if the cache that it copies holds a wrong value under the right key and revision.

A relay changes one value on its way from etcd to the giver, until the giver has its copy. The taker reads etcd directly. In the end both must
serve what etcd has. CONTROL=1 changes nothing.
"""

import json
import os
import socket
import threading
import time

from etcdrig import *

RELAY, falsifies = BASE + 9, [not os.environ.get("CONTROL")]


def relay():
    server = socket.create_server(("127.0.0.1", RELAY))

    def pump(source, sink):
        try:
            while data := source.recv(1 << 20):
                sink.sendall(data.replace(b"node-real", b"node-rear") if falsifies[0] else data)
        except OSError:
            pass

    while True:
        near, far = server.accept()[0], socket.create_connection(("127.0.0.1", ETCDS[0]))
        for pair in ((near, far), (far, near)):
            threading.Thread(target=pump, args=pair, daemon=True).start()


def node_at(port):
    status, body = get(port, "/api/v1/pods")
    return status == 200 and json.loads(body)["items"][0]["spec"]["nodeName"]


def check(rig):
    etcd(rig)
    Kv(ETCDS[0]).put("/registry/pods/d/p", pod("p", "node-real"))
    threading.Thread(target=relay, daemon=True).start()
    rig.spawn(FULL, "cache", "--upstream", url(RELAY), "--peers", "always")
    rig.ready(FULL)
    falsifies[0] = False
    time.sleep(3)
    for _ in range(8):
        taker = rig.cache(FULL2, "--peers", "always")
        if metric(FULL2, "tidemark_cache_keys_from_peers_total"):
            break
        rig.kill(taker)
    need(taker.poll() is None, "the taker never copied the giver")
    until(lambda: node_at(FULL) == node_at(FULL2) == "node-real", 20)
    served = {"giver": node_at(FULL), "taker": node_at(FULL2)}
    return [f"the {who} still serves a pod on {node}, and etcd has it on node-real" for who, node in served.items() if node != "node-real"]


main(check)
