"""Right: "caches refuse a lost history's revisions as soon as one that saw any of its writes under --prefix has reached etcd again" (docs/guarantees.md).

A client lists the pod `lost` at a cache, which then restarts. While the cache copies, etcd (one member) starts from an older disk, and goes further than it was.
Then the client resumes. A relay only delays the first page, as a large store would, and is closed until etcd has gone further. No process is paused.
CONTROL=1 lets the copy end before the rollback. CONTROL=2 starts the cache after the rollback.
"""

import contextlib
import os
import shutil
import socket
import threading
import time

from etcdrig import BASE, ETCDS, FULL, Kv, etcd, healthy, main, metric, names, need, pod, spawn_etcd, until, url
from plain_settings import listed, resumed

CONTROL, PORT, RELAY, PODS = os.environ.get("CONTROL"), ETCDS[0], BASE + 1, "/registry/pods/ns/"
delays, has_met, is_closed = threading.Event(), threading.Event(), threading.Event()


def relay():
    server = socket.create_server(("127.0.0.1", RELAY))

    def pump(source, sink):
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 20):
                while delays.is_set() and b"first-page" in data:
                    has_met.set()
                    time.sleep(0.02)
                sink.sendall(data)
        for end in (source, sink):
            with contextlib.suppress(OSError):
                end.shutdown(socket.SHUT_RDWR)

    while True:
        near, far = server.accept()[0], socket.socket()
        if is_closed.is_set() or far.connect_ex(("127.0.0.1", PORT)):
            near.close()
            continue
        for pair in ((near, far), (far, near)):
            pair[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            threading.Thread(target=pump, args=pair, daemon=True).start()


def check(rig):
    put = lambda name, node="n1": Kv(PORT).put(PODS + name, pod(name, node))
    start = lambda: rig.spawn(FULL, "cache", "--upstream", url(RELAY))
    (member,) = etcd(rig)
    put("kept", "first-page")
    threading.Thread(target=relay, daemon=True).start()
    cache = start()
    rig.ready(FULL)
    time.sleep(3)
    shutil.copytree(rig.dir / f"e{PORT}", rig.dir / "older")
    put("lost")
    held = listed(FULL)
    time.sleep(2)
    cache.terminate()
    cache.wait(40)
    if CONTROL != "2":
        delays.set()
        start()
        need(has_met.wait(30), "no page was read")
        if CONTROL:
            delays.clear()
        time.sleep(3)
    is_closed.set()
    rig.kill(member)
    shutil.rmtree(rig.dir / f"e{PORT}")
    (rig.dir / "older").rename(rig.dir / f"e{PORT}")
    spawn_etcd(rig, PORT, [PORT])
    healthy(PORT)
    [put(f"new{number}") for number in range(8)]
    is_closed.clear()
    delays.clear()
    if CONTROL == "2":
        start()
    need(until(lambda: names(FULL), 60), "the cache does not list")
    time.sleep(5)
    holds, truth = resumed(FULL, held), names(FULL)
    print(f"listed {held}; refuses revisions: {metric(FULL, 'tidemark_cache_revisions_refused')}")
    if os.environ.get("SHOW"):
        print((rig.dir / f"{FULL}.log").read_text(), Kv(PORT).call("KV/Range", f1="tidemark_etcd_history")[2, 5])
    return [f"with no error, the client holds {holds}, and etcd has {truth}"] * (holds not in (None, truth))


main(check)
