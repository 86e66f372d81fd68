"""Right: a lease that is renewed on time never ends early (docs/etcd-api.md, Leases).

A cache with TLS stands in front of etcd. A plain writer grants a lease of 3 s there, and renews it with etcdctl. Another is renewed at etcd itself.
etcd then takes about 8 s to apply one write, as it does to delete a million keys. It takes renewals meanwhile, so both leases' keys must stay.
With CONTROL=1 an administrator holds the lease at the cache.
"""

import time

from callers import CONTROL, Callers, https
from etcdrig import ETCDS, FULL, SIDE, TOOLS, Kv, etcd, launch, main, need, pb, url

HOLDER, TTL, WRITE_SECONDS = "admin" if CONTROL else "app", 3, 8


def check(rig):
    etcd(rig, 1, "--max-txn-ops", 10_000)
    kv, callers = Kv(ETCDS[0]), Callers(rig, "--writer", "app")
    kv.put_all([(f"/files/{number}", "") for number in range(20_000)])

    def is_held(name: str) -> bool:
        while not (answer := kv.call("KV/Range", f1=f"/services/{name}")):
            time.sleep(0.1)
        return bool(answer[4])

    def write(scans: int) -> float:
        """A put whose conditions go over all files so many times. Returns how long etcd took to apply it."""
        began = time.monotonic()
        kv.call("KV/Txn", f1=[pb(f1=1, f3="/files/", f4=0, f64="/files0")] * scans, f2=pb(f2=pb(f1="/other")))
        is_held("direct")
        return time.monotonic() - began

    scans = round(WRITE_SECONDS * 20 / min(write(20) for _ in range(3)))
    callers.cache(FULL, "--etcd-listen", f"127.0.0.1:{SIDE}", upstream=url(ETCDS[0]))
    at_cache = ["--endpoints", https(SIDE), "--cacert", "pki/ca.crt", "--cert", f"pki/{HOLDER}.crt", "--key", f"pki/{HOLDER}.key"]
    for name, flags in ("cached", at_cache), ("direct", ["--endpoints", url(ETCDS[0])]):
        lease = int(callers.etcdctl(HOLDER, SIDE, "lease", "grant", str(TTL))[1].split()[1], 16)
        kv.put(f"/services/{name}", "up", lease)
        launch(rig, name, TOOLS / "bin/etcdctl", *flags, "lease", "keep-alive", f"{lease:x}")
    time.sleep(TTL + 2)
    need(is_held("cached"), "the lease ends by itself")
    took = write(scans)
    time.sleep(2)
    need(is_held("direct"), "the lease that was renewed at etcd itself has ended")
    if not is_held("cached"):
        return [
            f"after a write of {took:.1f} s, the lease that was renewed at the cache is gone with its key; the one renewed at etcd stays"
        ]
    need(took > TTL + 1, f"the write took only {took:.1f} s")
    return []


main(check)
