"""An HTTP/2 client that reads its connection steadily at over 14 KB/s, and every stream as it comes, loses no answer.
(limits.md, "Dead and stalled peers".)

One connection, as a controller's with 40 informers, takes 40 lists of 5 MB at 150 KB/s for 45 s. CONTROL=1 takes two.
"""

import struct

import h2lite
from bulk import *

RATE, LISTS = 150_000, 2 if os.environ.get("CONTROL") == "1" else 40


def frame(kind, flags, stream, payload=b""):
    return len(payload).to_bytes(3, "big") + struct.pack(">BBI", kind, flags, stream) + payload


def check(rig):
    rig.store()
    rig.cache(FULL)
    fill(STORE, ((f"/registry/pods/default/p{n}", pod(f"p{n}", pad=5000)) for n in range(1000)))
    client = socket.socket()
    # As on a real network, where the kernel does not hold megabytes.
    client.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 65536)
    client.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1400)
    client.settimeout(30)
    client.connect(("127.0.0.1", FULL))
    fields = {":method": "GET", ":scheme": "http", ":path": "/api/v1/pods", ":authority": "cache"}
    head = b"".join(b"\0" + h2lite.string(name) + h2lite.string(value) for name, value in fields.items())
    client.sendall(
        b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"
        + frame(h2lite.SETTINGS, 0, 0, struct.pack(">HI", 4, 1 << 30))
        + frame(h2lite.WINDOW, 0, 0, struct.pack(">I", 1 << 30))
        + b"".join(frame(h2lite.HEADERS, 5, 2 * n + 1, head) for n in range(LISTS))
    )
    began, total, pending, resets = time.monotonic(), 0, b"", 0
    while time.monotonic() < began + 45:
        time.sleep(max(0, began + total / RATE - time.monotonic()))
        need(piece := client.recv(RATE // 20), "the connection was closed")
        total, pending = total + len(piece), pending + piece
        while len(pending) >= 9 + (size := int.from_bytes(pending[:3], "big")):
            kind, flags, payload, pending = pending[3], pending[4], pending[9 : 9 + size], pending[9 + size :]
            resets += kind == h2lite.RESET
            if kind in (h2lite.PING, h2lite.SETTINGS) and not flags & h2lite.ACK:
                client.sendall(frame(kind, h2lite.ACK, 0, payload if kind == h2lite.PING else b""))
    return [f"{resets} of {LISTS} lists were reset as stalled, although the client read {total // 45000} KB/s throughout"] if resets else []


main(check)
