"""A cache that finds its copy from a peer wrong must make the clients that have listed from it list again, also after its own restart.

The giver's copy is made wrong by a relay that changes one key's name on its way from etcd. The taker reads etcd directly.
CONTROL=1 leaves out the restart.
"""

import json
import os
import socket
import threading
import time

from alone import begin
from etcdrig import *

RELAY = BASE + 9


def relay():
    server = socket.create_server(("127.0.0.1", RELAY))

    def pump(source, sink):
        try:
            while data := source.recv(1 << 20):
                sink.sendall(data.replace(b"pod-real", b"pod-rear"))
        except OSError:
            pass

    while True:
        near, far = server.accept()[0], socket.create_connection(("127.0.0.1", ETCDS[0]))
        for pair in ((near, far), (far, near)):
            threading.Thread(target=pump, args=pair, daemon=True).start()


def check(rig):
    etcd(rig)
    store = Kv(ETCDS[0])
    for name in ("pod-a", "pod-real", "pod-z"):
        store.put(f"/registry/pods/d/{name}", pod(name))
    threading.Thread(target=relay, daemon=True).start()
    rig.spawn(FULL, "cache", "--upstream", url(RELAY), "--peers", "always")
    rig.ready(FULL)
    time.sleep(3)
    for _ in range(8):
        taker = rig.spawn(FULL2, "cache", "--upstream", url(ETCDS[0]), "--peers", "always")
        listed = until(lambda: (it := get(FULL2, "/api/v1/pods"))[0] == 200 and json.loads(it[1]), 20, 0.001)
        if "pod-rear" in (seen := [it["metadata"]["name"] for it in listed["items"]]):
            break
        rig.kill(taker)
    need("pod-rear" in seen, "the taker never served the wrong copy")
    revision = listed["metadata"]["resourceVersion"]
    need(until(lambda: metric(FULL2, "tidemark_cache_wrong_peer_copies_total"), 20), "the wrong copy was not found")
    need(until(lambda: "pod-real" in (names(FULL2) or []), 20), "the taker did not copy etcd")
    if not os.environ.get("CONTROL"):
        rig.kill(taker)
        rig.cache(FULL2, "--peers", "never")
    store.put("/registry/pods/d/later", pod("later"))
    with begin(FULL2, f"/api/v1/pods?watch=1&resourceVersion={revision}&timeoutSeconds=2") as watch:
        events = [json.loads(line) for line in watch]
    print(f"listed {seen} at {revision}; the resume gave {watch.status} {[it.get('type') for it in events]}")
    if watch.status == 200 and not any(it["type"] == "ERROR" for it in events):
        return [f"a client that listed the wrong copy at {revision} resumes after the cache has rejected it, and never learns of pod-real"]
    return []


main(check)
