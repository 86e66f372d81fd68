"""Right: a RangeStream that a cache forwards holds a few MiB of its memory, however large its messages are and however slowly its client reads.

etcd holds 5,000 small keys outside the cache's prefix, and after them 100 values of 1 MB, which it streams as one message. Eight clients begin to read
that range through a cache, and pause. The cache must grow by less than 200 MiB. CONTROL=1 reads by Range.
"""

import os
import time

from alone import resident_mib
from etcdrig import ETCDS, FULL, SIDE, Kv, etcd, main, need, pb, until
from h2lite import Client

METHOD = "Range" if os.environ.get("CONTROL") == "1" else "RangeStream"


def check(rig):
    etcd(rig)
    direct = Kv(ETCDS[0])
    direct.put_all([(f"/app/a/{number:06}", "v") for number in range(5000)])
    for number in range(100):
        direct.put(f"/app/b/{number}", "v" * 1_000_000)
    cache = rig.cache(FULL, "--etcd-listen", f"127.0.0.1:{SIDE}")
    before, request = resident_mib(cache), pb(f1="/app/", f2="/app0")
    body, headers = b"\0" + len(request).to_bytes(4, "big") + request, {"content-type": "application/grpc", "te": "trailers"}
    for _ in range(8):
        stream = Client(SIDE).open(f"/etcdserverpb.KV/{METHOD}", "POST", body, headers, is_read=False)
        need(until(lambda it=stream: len(it.body) > 2 << 20 or it.ending, 30), "a read has not begun")
    time.sleep(2)
    grown = resident_mib(cache) - before
    print(f"  the cache has grown by {grown} MiB")
    return [f"eight paused readers of 100 MB make the cache grow by {grown} MiB"] * (grown >= 200)


main(check)
