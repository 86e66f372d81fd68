"""Right: a value is damaged if "it names another kind, version, name or namespace than its collection and key do", and "a request that would include one
gets a 500 that names the key" (docs/collections.md).

etcd has pods whose values name another namespace than their keys, as after copying keys by hand. A cache in front of kube-apiserver and a standalone one start
together, and each reads a share. Then each such pod is asked for at the standalone cache. Relays only slow etcd's pages down, as a large store would.
CONTROL=1 makes the other cache a standalone one too. CONTROL=2 starts the standalone cache after the other has its copy.
"""

import contextlib
import socket
import threading

from etcdrig import Kv
from rig import *

CONTROL, LONE, RELAY = os.environ.get("CONTROL"), BASE + 6, BASE + 7


def relay():
    server = socket.create_server(("127.0.0.1", RELAY))

    def pump(source, sink):
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                time.sleep(0.04 * (len(data) > 8000))
                sink.sendall(data)

    while True:
        near, far = server.accept()[0], socket.create_connection(("127.0.0.1", STORE))
        for pair in ((near, far), (far, near)):
            pair[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            threading.Thread(target=pump, args=pair, daemon=True).start()


def pod(namespace, name):
    meta = {"name": name, "namespace": namespace, "uid": name, "annotations": {"pad": os.urandom(1500).hex()}}
    return json.dumps({"apiVersion": "v1", "kind": "Pod", "metadata": meta, "spec": {"containers": [{"name": "c", "image": "i"}]}})


def check(rig):
    rig.start_etcd()
    rig.start_api()
    rig.grant_cache_rights()
    spaces = [f"n{number:02}" for number in range(50)]
    for space in spaces:
        Kv(STORE).put_all([(f"/registry/pods/{space}/p{n}", pod(space if n else "elsewhere", f"p{n}")) for n in range(200)])
    threading.Thread(target=relay, daemon=True).start()
    slowed = lambda argv: [f"http://127.0.0.1:{RELAY}" if it == STORE_URL else it for it in argv] + ["--peers", "always"]
    lone = lambda port: [*rig.lone_cache_argv(port), "--ca", "ca.crt", "--cert", "server.crt", "--key", "server.key"]
    rig.spawn("other", *slowed(lone(CACHE) if CONTROL == "1" else rig.cache_argv(rig.kubeconfig(API, "tidemark"))))
    if CONTROL == "2":
        need(until(lambda: "filled" in (rig.dir / "other.log").read_text(), 60), "the other cache has no copy")
        time.sleep(2)
    rig.spawn("lone", *slowed(lone(LONE)))
    need(until(lambda: "filled" in (rig.dir / "lone.log").read_text(), 90), "the standalone cache has no copy")
    time.sleep(float(os.environ.get("SETTLE", 10)))
    wanted = (b"tidemark_cache_keys_from_peers_total", b"tidemark_cache_malformed_values", b"tidemark_cache_wrong_peer_copies_total")
    print([line.decode() for line in rig.call(LONE, "/metrics").body.splitlines() if line.startswith(wanted) and not line.endswith(b"} 0")])
    need(rig.call(LONE, "/api/v1/namespaces/n00/pods/p1").status == 200, "a sound pod is not served")
    answers = {space: rig.call(LONE, f"/api/v1/namespaces/{space}/pods") for space in spaces}
    need({it.status for it in answers.values()} <= {200, 500}, "a list was refused")
    served = {space: it.json()["items"][0]["metadata"]["namespace"] for space, it in answers.items() if it.status == 200}
    if os.environ.get("SHOW"):
        print((rig.dir / "lone.log").read_text()[-2000:])
    return [
        f"{len(served)} of {len(spaces)} namespaces' lists hold a pod of another namespace, with no error: {list(served.items())[:2]}"
    ] * bool(served)


main(check)
