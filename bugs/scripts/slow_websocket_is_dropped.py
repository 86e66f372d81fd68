"""A watcher that reads slowly but steadily gets a large event, over a WebSocket as over plain HTTP.

The reader takes 20 KB a second, and the object has 1 MB. CONTROL=1 uses a plain HTTP watch.
"""

from alone import *

RATE, SIZE = 20_000, 1_000_000
UPGRADE = "Connection: Upgrade\r\nUpgrade: websocket\r\nSec-WebSocket-Version: 13\r\nSec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\n"


def check(rig):
    rig.store()
    rig.cache(FULL)
    change = lambda: rig.put("/registry/configmaps/default/c", json.dumps({"data": {"a": os.urandom(SIZE // 2).hex()}}))
    upgrade, path = "" if os.environ.get("CONTROL") == "1" else UPGRADE, f"/api/v1/configmaps?watch=true&resourceVersion={change()}"
    watcher = socket.socket()
    # As on a real network, where the kernel does not hold the whole event.
    watcher.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 16384)
    watcher.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1400)
    watcher.settimeout(30)
    watcher.connect(("127.0.0.1", FULL))
    watcher.sendall(f"GET {path} HTTP/1.1\r\nHost: cache\r\n{upgrade}\r\n".encode())
    need(watcher.recv(4096).startswith(b"HTTP/1.1 101" if upgrade else b"HTTP/1.1 200"), "the watch was refused")
    change()
    began, received = time.monotonic(), b""
    while b"}}\n" not in received[-100:]:
        time.sleep(max(0, began + len(received) / RATE - time.monotonic()))
        try:
            piece = watcher.recv(RATE // 10)
        except ConnectionError:
            piece = b""
        if not piece:
            return [f"the reader never paused, and was cut off after {time.monotonic() - began:.0f} s and {len(received)} bytes"]
        received += piece
    return []


main(check)
