"""Right: once a member with a wrong state has been outvoted, no cache goes on serving what it copied from that member.

One value in a's log is changed under a valid checksum, as bad memory would before it is written. Eight caches fill, some from a, which is
then outvoted and refilled. They must return to the right value by themselves. CONTROL=1 changes no value.
"""

import os
import struct
import time
import zlib

from etcdrig import BASE, Kv, main, need, until, url

CONTROL = os.environ.get("CONTROL") == "1"
A, B, C = PORTS = [BASE, BASE + 1, BASE + 2]
CACHES = range(BASE + 4, BASE + 20, 2)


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


def value(port):
    answer = Kv(port).call("KV/Range", f1="/registry/account")
    return answer and answer[2, 5].decode()


def check(rig):
    members = ",".join(f"s{port}={url(port)}" for port in PORTS)
    start = lambda: rig.spawn(A, "store", "--data-dir", f"s{A}", "--name", f"s{A}", "--members", members)
    a = rig.three_stores()[0]
    Kv(A).put("/registry/account", "balance=100")
    time.sleep(0.5)
    a.terminate(), a.wait()
    need(CONTROL or any(falsify(log) for log in (rig.dir / f"s{A}").glob("log-*")), "the value is not in a's log")
    a = start()
    rig.ready(A)
    for port in CACHES:
        rig.spawn(port, "cache", "--upstream", url(*PORTS), "--etcd-listen", f"127.0.0.1:{port + 1}")
    for port in CACHES:
        rig.ready(port)
    served = lambda: [value(port + 1) for port in CACHES]
    if not CONTROL:
        need("balance=900" in served(), "no cache filled from a")
        need(until(lambda: a.poll() is not None, 30), "a was not outvoted")
        start()
        rig.ready(A)
    need({value(port) for port in PORTS} == {"balance=100"}, "the members are not right")
    if until(lambda: set(served()) == {"balance=100"}, 20):
        return []
    return [f"20 s after all members hold balance=100, linearizable reads at the caches give {served()}"]


main(check)
