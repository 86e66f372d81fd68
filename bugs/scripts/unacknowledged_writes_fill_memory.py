"""Right: a member needs twice its live data, its history and 1 GB (docs/deployment.md), also if a client stops reading.

One client sends 9,000 puts of 60,000 bytes on each of three connections. It reads nothing, so it acknowledges no ping.
The puts name a lease that does not exist, so nothing is stored. CONTROL=1 reads, and acknowledges pings. AT_CACHE=1 writes to a cache.
"""

import contextlib
import os
import socket
import struct
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from alone import resident_mib
from etcdrig import FULL, SIDE, STORE, main, pb

CONTROL = os.environ.get("CONTROL") == "1"
AT_CACHE = os.environ.get("AT_CACHE") == "1"
CONNECTIONS, PUTS, ALLOWED_MIB = 3, 9000, 1024
FIELDS = {
    ":method": "POST",
    ":scheme": "http",
    ":path": "/etcdserverpb.KV/Put",
    ":authority": "127.0.0.1",
    "content-type": "application/grpc",
}


def frame(kind, flags, stream, payload=b""):
    return len(payload).to_bytes(3, "big") + struct.pack(">BBI", kind, flags, stream) + payload


def answer_pings(connection, send):
    reader = connection.makefile("rb")
    with contextlib.suppress(OSError):
        while head := reader.read(9):
            payload = reader.read(int.from_bytes(head[:3], "big"))
            if head[3:5] == b"\6\0":
                send(frame(6, 1, 0, payload))


def send_puts(server, port):
    """Returns the open connection, and the most memory that the server had."""
    connection, owed = socket.create_connection(("127.0.0.1", port), 10), []
    connection.sendall(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + frame(4, 0, 0) + frame(4, 1, 0))
    if CONTROL:
        threading.Thread(target=answer_pings, args=(connection, owed.append), daemon=True).start()
    head = "".join(f"\0{chr(len(k))}{k}{chr(len(v))}{v}" for k, v in FIELDS.items()).encode()
    put = pb(f1="key", f2="x" * 60000, f3=77)
    body = b"\0" + len(put).to_bytes(4, "big") + put
    pieces = [body[at : at + 16384] for at in range(0, len(body), 16384)]
    peak = resident_mib(server)
    sent = 0
    # To close the connection, or to stop reading it, is right too.
    with contextlib.suppress(OSError):
        for stream in range(1, 2 * PUTS, 2):
            while owed:
                connection.sendall(owed.pop(0))
            connection.sendall(frame(1, 4, stream, head) + b"".join(frame(0, it is pieces[-1], stream, it) for it in pieces))
            sent += 1
            if sent % 10 == 0:
                time.sleep(0.005)
                peak = max(peak, resident_mib(server))
    return connection, peak


def check(rig):
    server, port = rig.store(), STORE
    if AT_CACHE:
        server, port = rig.cache(FULL, "--etcd-listen", f"127.0.0.1:{SIDE}"), SIDE
    before = resident_mib(server)
    with ThreadPoolExecutor(CONNECTIONS) as pool:
        sent = list(pool.map(lambda _: send_puts(server, port), range(CONNECTIONS)))
    peak = max(it for _, it in sent)
    said = f"one client's puts took an empty server from {before} to {peak} MiB"
    print(said)
    return [said] * (peak - before > ALLOWED_MIB)


main(check)
