"""Right: a lease that is renewed on time never ends (docs/etcd-api.md, Leases), and at a busy cache wide reads give way to leases (docs/clients.md).

A cache stands in front of etcd, and a second cache behind it. A plain writer renews a lease of 5 s at the second with etcdctl. It also reads 16 large
ranges there, which both caches forward, steadily at 250 KB/s each. The lease's key must stay. CONTROL=1 does all that at the first cache.
"""

import time

import h2lite
from callers import CONTROL, Callers, https
from etcdrig import ETCDS, FULL, FULL2, SIDE, SIDE2, TOOLS, Kv, etcd, launch, main, need, pb, until, url

GRPC, KEY = {"content-type": "application/grpc", "te": "trailers"}, "/services/app"
PORT = SIDE if CONTROL else SIDE2


def check(rig):
    etcd(rig)
    kv = Kv(ETCDS[0])
    for number in range(100):
        kv.put(f"/files/{number}", "x" * 100_000)
    callers = Callers(rig, "--writer", "app")
    callers.cache(FULL, "--etcd-listen", f"127.0.0.1:{SIDE}", upstream=url(ETCDS[0]))
    callers.cache(FULL2, "--etcd-listen", f"127.0.0.1:{SIDE2}", upstream=https(SIDE))
    lease = kv.call("Lease/LeaseGrant", f1=5)[2]
    kv.put(KEY, "up", lease)
    keys = ["--cacert", "pki/ca.crt", "--cert", "pki/app.crt", "--key", "pki/app.key"]
    launch(rig, "holder", TOOLS / "bin/etcdctl", "--endpoints", https(PORT), *keys, "lease", "keep-alive", f"{lease:x}")

    def is_gone() -> bool:
        return not kv.call("KV/Range", f1=KEY)[4]

    need(not until(is_gone, 7, 0.5), "the lease ends by itself")
    h2lite.STREAM_WINDOW, request = 1 << 16, pb(f1="/files/", f2="/files0")
    client, began = h2lite.Client(PORT, callers.tls("app")), time.monotonic()
    body = len(request).to_bytes(5, "big") + request
    reads = [client.open("/etcdserverpb.KV/Range", "POST", body, GRPC, is_read=False) for _ in range(16)]
    while time.monotonic() < began + 15:
        time.sleep(0.2)
        for stream in reads:
            client.frame(h2lite.WINDOW, 0, stream.number, (50_000).to_bytes(4, "big"))
        if is_gone():
            return [f"{time.monotonic() - began:.0f} s into a client's large reads, its renewed lease and that lease's key were gone"]
    need(all(it.body and not it.ending for it in reads), "a large read is not under way")
    return []


main(check)
