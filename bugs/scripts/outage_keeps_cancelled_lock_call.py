"""Right: a Lock call "that fails or is cancelled loses its place" (docs/etcd-api.md).

A call waits for a lock at a cache in front of etcd. etcd is down for 18 s, and the caller gives up as that begins. The cache keeps running.
The holder unlocks 15 s after etcd's return. A third caller must then get the lock. With CONTROL=1 etcd keeps running.
"""

import threading
import time

from etcdrig import ETCDS, FULL, SIDE, Kv, etcd, get, main, need, pb, until
from plain_settings import CONTROL

LOCK, UNLOCK = "/v3lockpb.Lock/Lock", "/v3lockpb.Lock/Unlock"


def check(rig):
    servers = etcd(rig)
    rig.cache(FULL, "--etcd-listen", f"127.0.0.1:{SIDE}")
    holder, waiter = Kv(SIDE), Kv(SIDE)
    first, second, third = (holder.call("Lease/LeaseGrant", f1=300)[2] for _ in range(3))
    held = holder.call(LOCK, f1="lock", f2=first)
    need(held, "no lock")
    waiter.open(LOCK)
    waiter.send(pb(f1="lock", f2=second), last=True)
    is_in_line = lambda: Kv(ETCDS[0]).call("KV/Range", f1=f"lock/{second:x}")[4]
    need(until(is_in_line, 10), "the waiter did not join")
    time.sleep(1)
    if not CONTROL:
        rig.kill(*servers)
    time.sleep(1)
    waiter.frame(3, 0, waiter.stream, (8).to_bytes(4, "big"))  # RST_STREAM with CANCEL, as gRPC sends at a deadline.
    time.sleep(17)
    if not CONTROL:
        etcd(rig)
    need(until(lambda: get(FULL, "/api/v1/pods")[0] == 200, 30), "the cache does not serve again")
    until(lambda: not is_in_line(), 15, 0.5)
    need(Kv(SIDE).call(UNLOCK, f1=held[2]), "the holder could not unlock")
    grants = []
    threading.Thread(target=lambda: grants.append(Kv(SIDE).call(LOCK, f1="lock", f2=third)), daemon=True).start()
    if until(lambda: grants, 10):
        need(grants[0], "the third call has failed")
        return []
    need(is_in_line(), "the third call waits for another reason")
    return ["nobody holds the lock, but a new call has waited 10 s behind the cancelled call's key"]


main(check)
