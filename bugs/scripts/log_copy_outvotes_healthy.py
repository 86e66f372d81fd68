"""A copy of a wrong state cannot outvote a healthy member.

One value in a's log is changed under a valid checksum, as bad memory would before it is written. While a leads, b is refilled from an
empty disk, and gets a's log. c alone is right. CONTROL=1 lets a take a snapshot first, so that b gets the same state that way.
"""

import os
import shutil
import struct
import time
import zlib

from etcdrig import BASE, Kv, main, need, until, url

CONTROL = os.environ.get("CONTROL") == "1"
A, B, C = PORTS = [BASE, BASE + 1, BASE + 2]


def falsify(log):
    data, offset = bytearray(log.read_bytes()), 24
    while data[offset : offset + 8] == data[12:20]:
        metadata, length = struct.unpack_from("<QI", data, offset + 8)
        payload = slice(offset + 24, offset + 24 + length)
        if b"balance=100" in data[payload]:
            data[payload] = data[payload].replace(b"balance=100", b"balance=900")
            struct.pack_into("<I", data, offset + 20, zlib.crc32(struct.pack("<QQ", offset, metadata) + data[payload]))
            return log.write_bytes(data)
        offset = payload.stop


def check(rig):
    flags = ["--snapshot-log-bytes", "1MiB"]
    members = ",".join(f"s{port}={url(port)}" for port in PORTS)
    start = lambda port: rig.spawn(port, "store", "--data-dir", f"s{port}", "--name", f"s{port}", "--members", members, *flags)
    running = dict(zip(PORTS, rig.three_stores(*flags)))
    if CONTROL:
        for _ in range(12):
            Kv(A).put("/bulk", os.urandom(100 << 10))
        need(until(lambda: list((rig.dir / f"s{A}").glob("snapshot-*")), 10), "a took no snapshot")
    Kv(A).put("/account", "balance=100")
    time.sleep(0.5)
    for port in (B, A):
        running[port].terminate()
        running[port].wait()
    shutil.rmtree(rig.dir / f"s{B}")
    need(any(falsify(log) for log in (rig.dir / f"s{A}").glob("log-*")), "the value is not in a's log")
    running[A] = start(A)
    rig.ready(A)
    own = Kv(A).call("Maintenance/Status")[1, 2]
    Kv(C).call("Maintenance/MoveLeader", f1=own)
    need(Kv(A).call("Maintenance/Status")[4] == own, "a does not lead")
    running[B] = start(B)
    rig.ready(B)
    value = lambda port: Kv(port).call("KV/Range", f1="/account")[2, 5].decode()
    print("a, b and c hold", *map(value, PORTS))
    if not until(lambda: running[C].poll() is not None, 25):
        return []
    print((rig.dir / f"{C}.log").read_text().splitlines()[-1][:200])
    running[C] = start(C)
    rig.ready(C)
    return [f"the healthy member was outvoted and set its data aside; all three now hold {set(map(value, PORTS))}"]


main(check)
