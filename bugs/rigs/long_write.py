"""A cache with TLS in front of an etcd that takes about 8 s to apply one write, as it does to delete a million keys."""

import subprocess
import threading
import time

from callers import CONTROL, Callers, https
from etcdrig import ETCDS, FULL, SIDE, TOOLS, Kv, etcd, launch, need, pb, url

HOLDER, TTL, WRITE_SECONDS = "admin" if CONTROL else "app", 3, 8


def hold_lease_from_etcd(rig, begins_during_write: bool) -> list[str]:
    """Two leases are granted at etcd. A plain writer renews one at the cache, and the other is renewed at etcd. Both must stay."""
    etcd(rig, 1, "--max-txn-ops", 10_000)
    kv, callers = Kv(ETCDS[0]), Callers(rig, "--writer", "app")
    kv.put_all([(f"/files/{number}", "") for number in range(20_000)])

    def is_held(name: str) -> bool:
        while not (answer := kv.call("KV/Range", f1=f"/services/{name}")):
            time.sleep(0.1)
        return bool(answer[4])

    def write(scans: int) -> float:
        began = time.monotonic()
        kv.call("KV/Txn", f1=[pb(f1=1, f3="/files/", f4=0, f64="/files0")] * scans, f2=pb(f2=pb(f1="/other")))
        is_held("direct")
        is_held("direct")
        return time.monotonic() - began

    scans = round(WRITE_SECONDS * 20 / min(write(20) for _ in range(3)))
    callers.cache(FULL, "--etcd-listen", f"127.0.0.1:{SIDE}", upstream=url(ETCDS[0]))
    at_cache = ["--endpoints", https(SIDE), "--cacert", "pki/ca.crt", "--cert", f"pki/{HOLDER}.crt", "--key", f"pki/{HOLDER}.key"]
    at_etcd, leases = ["--endpoints", url(ETCDS[0])], {"cached": 1, "direct": 2}

    def renew(name: str, flags: list[str]) -> subprocess.Popen:
        return launch(rig, name, TOOLS / "bin/etcdctl", *flags, "lease", "keep-alive", leases[name])

    for name, lease in leases.items():
        kv.call("Lease/LeaseGrant", f1=TTL, f2=lease)
        kv.put(f"/services/{name}", "up", lease)
    renew("direct", at_etcd)
    renewer = renew("cached", at_etcd if begins_during_write else at_cache)
    time.sleep(TTL + 2)
    need(is_held("cached"), "the lease ends by itself")

    def move() -> None:
        renew("cached", at_cache)
        time.sleep(1)
        rig.kill(renewer)

    if begins_during_write:
        threading.Timer(0.5, move).start()
    took = write(scans)
    time.sleep(2)
    need(is_held("direct"), "the lease that was renewed at etcd itself has ended")
    if not is_held("cached"):
        return [f"after a write of {took:.1f} s, the lease that was renewed at the cache is gone with its key"]
    need(took > TTL + 1 + begins_during_write, f"the write took only {took:.1f} s")
    return []
