"""Right: during a long write, a cache allows a renewal whose caller "has kept it alive on that stream" (docs/security.md, Leases).

etcd grants a lease of 3 s. A plain writer has been renewing it on one stream, at a cache whose upstream is a cache in front of etcd.
etcd then takes about 8 s to apply one write. The lease must stay. CONTROL=1 has the writer renew at the cache that is next to etcd.
"""

import time

from callers import CONTROL, Callers, https
from etcdrig import ETCDS, FULL, FULL2, SIDE, SIDE2, TOOLS, Kv, etcd, launch, main, need, pb, url

TTL, WRITE_SECONDS = 3, 8


def check(rig):
    etcd(rig, 1, "--max-txn-ops", 10_000)
    kv, callers = Kv(ETCDS[0]), Callers(rig, "--writer", "app")
    kv.put_all([(f"/files/{number}", "") for number in range(20_000)])

    def is_held(name):
        while not (answer := kv.call("KV/Range", f1=f"/services/{name}")):
            time.sleep(0.1)
        return bool(answer[4])

    def write(scans):
        began = time.monotonic()
        kv.call("KV/Txn", f1=[pb(f1=1, f3="/files/", f4=0, f64="/files0")] * scans, f2=pb(f2=pb(f1="/other")))
        is_held("direct")
        return time.monotonic() - began

    scans = round(WRITE_SECONDS * 20 / min(write(20) for _ in range(3)))
    callers.cache(FULL, "--etcd-listen", f"127.0.0.1:{SIDE}", upstream=url(ETCDS[0]))
    callers.cache(FULL2, "--etcd-listen", f"127.0.0.1:{SIDE2}", upstream=https(SIDE))
    at_cache = [https(SIDE if CONTROL else SIDE2), "--cacert", "pki/ca.crt", "--cert", "pki/app.crt", "--key", "pki/app.key"]
    for lease, name, flags in ((1, "cached", at_cache), (2, "direct", [url(ETCDS[0])])):
        kv.call("Lease/LeaseGrant", f1=TTL, f2=lease)
        kv.put(f"/services/{name}", "up", lease)
        launch(rig, name, TOOLS / "bin/etcdctl", "--endpoints", *flags, "lease", "keep-alive", lease)
    time.sleep(TTL + 2)
    need(is_held("cached"), "the lease ends by itself")
    took = write(scans)
    time.sleep(2)
    need(is_held("direct"), "the lease that was renewed at etcd itself has ended")
    if not is_held("cached"):
        return [f"after a write of {took:.1f} s, the lease that was renewed at the cache is gone with its key"]
    need(took > TTL + 1, f"the write took only {took:.1f} s")
    return []


main(check)
