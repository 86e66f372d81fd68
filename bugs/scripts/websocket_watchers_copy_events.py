"""Watchers share one copy of a large event, and an idle one keeps none. limits.md: "Stalled watchers do not multiply
memory... Only a watcher that asks for a table holds its own copy of such an event."

600 watchers on WebSockets, as Java's fabric8 opens them, follow one config map of 1 MB. It changes once while they all
read, and three times while they are stalled. The cache may grow by 256 KiB for each. CONTROL=1 uses plain HTTP watches.
"""

from alone import *

WATCHERS, SIZE = 600, 1_000_000
UPGRADE = "Connection: Upgrade\r\nUpgrade: websocket\r\nSec-WebSocket-Version: 13\r\nSec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\n"


def check(rig):
    rig.store()
    cache = rig.cache(FULL)
    change = lambda: rig.put("/registry/configmaps/default/c", json.dumps({"data": {"a": os.urandom(SIZE // 2).hex()}}))
    upgrade, path = "" if os.environ.get("CONTROL") == "1" else UPGRADE, f"/api/v1/configmaps?watch=true&resourceVersion={change()}"
    watchers = []
    for _ in range(WATCHERS):
        watcher = socket.socket()
        watcher.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 65536)
        watcher.settimeout(30)
        watcher.connect(("127.0.0.1", FULL))
        watcher.sendall(f"GET {path} HTTP/1.1\r\nHost: cache\r\n{upgrade}\r\n".encode())
        need(watcher.recv(4096).startswith(b"HTTP/1.1 101" if upgrade else b"HTTP/1.1 200"), "the watch was refused")
        watchers.append(watcher)
    before, faults = resident_mib(cache), []

    def judge(when):
        grown = resident_mib(cache) - before
        print(f"{when}, the cache has grown by {grown} MiB")
        faults.extend([f"{WATCHERS} watchers of a 1 MB object hold {grown} MiB {when}"] * (grown > WATCHERS // 4))

    change()
    for watcher in watchers:
        tail = b""
        while b"}}\n" not in tail:
            need(piece := watcher.recv(1 << 20), "a watch ended")
            tail = tail[-8:] + piece
    until(lambda: resident_mib(cache) - before <= WATCHERS // 4, 30, 1)
    judge("30 s after they have read everything")
    for _ in range(3):
        change()
    time.sleep(5)
    judge("while they are stalled")
    return faults


main(check)
