"""Right: only the listed `writers` write a collection, also over etcd v3 (docs/own-platform.md, Who may write).

A cache stands in front of etcd with authentication. Config maps name one writer. The operator takes the prefix from the role of the cache's
user, and grants it again while another writer's put is on its way from the cache to etcd. The config map must stay as it is.
With CONTROL=1 the grant comes just before the put.
"""

import contextlib
import socket
import threading
import time

from callers import CONTROL, Callers, https
from etcdrig import BASE, ETCD, ETCDS, FULL, SIDE, launch, main, need, until, url

KEY, PORT = "/registry/configmaps/default/settings", ETCDS[0]
LINK = BASE + 9
is_held, is_granted = threading.Event(), threading.Event()


def copy(source, target, holds_large):
    with contextlib.suppress(OSError):
        while piece := source.recv(1 << 16):
            if holds_large and len(piece) > 10_000:
                is_held.set()
                is_granted.wait()
            target.sendall(piece)
        target.shutdown(socket.SHUT_RDWR)


def link(listener):
    while True:
        near, far = listener.accept()[0], socket.socket()
        if far.connect_ex(("127.0.0.1", PORT)):
            near.close()
            continue
        for ends in (near, far, True), (far, near, False):
            ends[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            threading.Thread(target=copy, args=ends, daemon=True).start()


def check(rig):
    callers, peer = Callers(rig, "--admin", "root", "--writer", "scheduler,other"), url(PORT + 3)

    def at_etcd(*words: str) -> str:
        is_done, output = callers.etcdctl("root", PORT, *words)
        need(is_done, output)
        return output

    launch(
        rig, "etcd", ETCD, "--data-dir", "etcd", "--listen-client-urls", https(PORT), "--advertise-client-urls", https(PORT),
        "--listen-peer-urls", peer, "--initial-advertise-peer-urls", peer, "--initial-cluster", f"default={peer}",
        "--cert-file", "pki/store.crt", "--key-file", "pki/store.key", "--trusted-ca-file", "pki/ca.crt", "--client-cert-auth",
    )  # fmt: skip
    need(until(lambda: callers.etcdctl("root", PORT, "get", KEY)[0], 30), "etcd did not start")
    for user in ("root", "cache"):
        at_etcd("user", "add", user, "--no-password")
        at_etcd("role", "add", user)
        at_etcd("user", "grant-role", user, user)
    for prefix in ("/registry/", "tidemark_"):
        at_etcd("role", "grant-permission", "cache", "readwrite", prefix, "--prefix")
    at_etcd("auth", "enable")
    (rig.dir / "kinds.toml").write_text('[[collection]]\nplural = "configmaps"\nwriters = ["scheduler"]\n')
    rig.run("collections", "apply", "kinds.toml", "--endpoints", https(PORT), *callers.flags("root"))
    threading.Thread(target=link, args=(socket.create_server(("127.0.0.1", LINK)),), daemon=True).start()
    callers.cache(FULL, "--etcd-listen", f"127.0.0.1:{SIDE}", upstream=https(LINK))
    need(callers.etcdctl("scheduler", SIDE, "put", KEY, "{}")[0], "the named writer cannot write")
    need("not among the writers" in callers.etcdctl("other", SIDE, "del", KEY)[1], "the other writer is not refused at first")

    def grant() -> None:
        at_etcd("role", "grant-permission", "cache", "readwrite", "/registry/", "--prefix")
        is_granted.set()

    # The cache may notice the revocation first, and drop its connections.
    for _ in range(10):
        callers.ready(FULL)
        is_held.clear()
        is_granted.clear()
        at_etcd("role", "revoke-permission", "cache", "/registry/", "--prefix")
        if CONTROL:
            grant()
        putting = threading.Thread(target=lambda: print(callers.etcdctl("other", SIDE, "put", KEY, "x" * 50_000)))
        putting.start()
        until(lambda: is_held.is_set() or not putting.is_alive(), 30)
        grant()
        putting.join()
        time.sleep(1)
        if "xxx" in at_etcd("get", KEY):
            return ["a writer that is not among the `writers` replaced the config map"]
    return []


main(check)
