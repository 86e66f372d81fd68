"""Right: a renewal needs the permission to write one of the lease's keys (docs/security.md, Leases).

A cache with TLS stands in front of etcd, where a lease holds only a secret. While etcd takes about 8 s to apply one write, a writer
without the permission for secrets renews that lease. It must be refused. With CONTROL=1 there is no such write.
"""

import threading
import time

from callers import CONTROL, Callers
from etcdrig import ETCDS, FULL, SIDE, Kv, etcd, main, need, pb, url

WRITE_SECONDS = 8


def check(rig):
    etcd(rig, 1, "--max-txn-ops", 10_000)
    kv, callers = Kv(ETCDS[0]), Callers(rig, "--writer", "app")
    kv.put_all([(f"/files/{number}", "") for number in range(20_000)])

    def write(scans: int) -> float:
        """A put whose conditions go over all files so many times. Returns how long it took."""
        began = time.monotonic()
        kv.call("KV/Txn", f1=[pb(f1=1, f3="/files/", f4=0, f64="/files0")] * scans, f2=pb(f2=pb(f1="/other")))
        return time.monotonic() - began

    scans = round(WRITE_SECONDS * 20 / min(write(20) for _ in range(3)))
    callers.cache(FULL, "--etcd-listen", f"127.0.0.1:{SIDE}", upstream=url(ETCDS[0]))
    lease = kv.call("Lease/LeaseGrant", f1=600)[2]

    def is_renewed() -> bool:
        return "TTL(600)" in callers.etcdctl("app", SIDE, "lease", "keep-alive", "--once", f"{lease:x}")[1]

    need(is_renewed(), "a lease without keys is not renewed")
    kv.put("/registry/secrets/default/token", "{}", lease)
    need(not is_renewed(), "the writer is not refused at first")
    writing = threading.Thread(target=write, args=(1 if CONTROL else scans,))
    writing.start()
    time.sleep(1)
    was_renewed = is_renewed()
    writing.join()
    return ["a writer without the permission for secrets renewed the lease of a secret"] * was_renewed


main(check)
