"""Right: a lease that is renewed on time never ends (docs/etcd-api.md, Leases), and a busy cache is fair to its clients (docs/clients.md).

etcdctl renews a lease of 3 s through a cache. Another client, which only reads, sends 9,000 gets of one small key on each of 20 connections to that
cache, and reads all answers. The key lies outside the cache's prefix, so the gets are forwarded. It does that three times at most, and the cache
may slow or refuse it. With CONTROL=1 the key lies under the prefix.
"""

import contextlib
import os
import threading
import time

from etcdrig import FULL, SIDE, STORE, TOOLS, Kv, launch, main, need, pb, until, url
from writing import peak_mib

READ, KEY = "/registry/flag" if os.environ.get("CONTROL") == "1" else "/config/flag", "/services/app"


def gets() -> bytes:
    fields = {
        ":method": "POST",
        ":scheme": "http",
        ":path": "/etcdserverpb.KV/Range",
        ":authority": "cache",
        "content-type": "application/grpc",
        "te": "trailers",
    }
    head, request = "".join(f"\0{chr(len(k))}{k}{chr(len(v))}{v}" for k, v in fields.items()).encode(), pb(f1=READ)
    frames = (b"\1\4", head), (b"\0\1", len(request).to_bytes(5, "big") + request)
    return b"".join(
        len(body).to_bytes(3, "big") + kind + stream.to_bytes(4, "big") + body for stream in range(3, 18003, 2) for kind, body in frames
    )


def drain(kv: Kv) -> None:
    with contextlib.suppress(OSError):
        while kv.socket.recv(1 << 20):
            pass


def check(rig):
    rig.store()
    cache, kv, burst = rig.cache(FULL, "--etcd-listen", f"127.0.0.1:{SIDE}"), Kv(STORE), gets()
    lease = kv.call("Lease/LeaseGrant", f1=3)[2]
    kv.put(READ, "on")
    kv.put(KEY, "up", lease)
    launch(rig, "holder", TOOLS / "bin/etcdctl", "--endpoints", url(SIDE), "lease", "keep-alive", f"{lease:x}")

    def is_gone() -> bool:
        need(peak_mib(cache) < 6000, "the cache has taken 6 GB")
        return not kv.call("KV/Range", f1=KEY, f7=1)[4]

    need(not until(is_gone, 5, 0.2), "the lease ends by itself")
    for number in range(1, 4):
        readers, began = [Kv(SIDE) for _ in range(20)], time.monotonic()
        need(all(it.call("KV/Range", f1=READ) for it in readers), "a get failed")
        for reader in readers:
            threading.Thread(target=drain, args=(reader,), daemon=True).start()
            threading.Thread(target=reader.socket.sendall, args=(burst,), daemon=True).start()
        if until(is_gone, 10, 0.2):
            return [
                f"{time.monotonic() - began:.0f} s into a reader's burst {number}, a renewed lease and its key were gone; the cache took {peak_mib(cache)} MiB"
            ]
    print(f"the cache took {peak_mib(cache)} MiB")
    return []


main(check)
