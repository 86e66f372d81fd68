"""Right: a lock that a cache has granted stays held when a call on the same lease is cancelled at etcd itself.

A holds a lock, and B's call waits at a member of etcd, which is then paused. A unlocks. B calls again at a cache, gets the lock, and cancels
its first call. The member wakes. C must not get the lock. CONTROL=1 puts Tidemark's store in etcd's place.
"""

import os
import signal
import time

from etcdrig import *

LOCK = "/v3lockpb.Lock/Lock"


def check(rig):
    members = rig.three_stores() if os.environ.get("CONTROL") == "1" else etcd(rig, 3)
    status = [Kv(port).call("Maintenance/Status") for port in rig.stores]
    at = next(at for at, it in enumerate(status) if it[4] != it[1, 2])
    rig.spawn(FULL, "cache", "--upstream", url(rig.stores[at - 1]), "--etcd-listen", f"127.0.0.1:{SIDE}"), rig.ready(FULL)
    kv, direct = Kv(SIDE), Kv(rig.stores[at])
    a, b, c = (kv.call("Lease/LeaseGrant", f1=300)[2] for _ in range(3))
    held = kv.call(LOCK, f1="lock", f2=a)[2]
    direct.call("Maintenance/Status")
    direct.open(LOCK), direct.send(pb(f1="lock", f2=b), last=True)
    need(until(lambda: kv.call("KV/Range", f1=f"lock/{b:x}")[4], 10), "B does not wait")
    time.sleep(0.3)
    members[at].send_signal(signal.SIGSTOP)
    time.sleep(0.1)
    need(kv.call("/v3lockpb.Lock/Unlock", f1=held), "A did not unlock")
    need(kv.call(LOCK, f1="lock", f2=b), "B did not get the lock")
    need(kv.call("KV/Range", f1=f"lock/{b:x}")[4], "B's key was gone before it cancelled anything")
    direct.socket.close()
    time.sleep(0.3)
    members[at].send_signal(signal.SIGCONT)
    try:
        need(Kv(SIDE, 8).call(LOCK, f1="lock", f2=c), "C's call failed")
    except TimeoutError:
        return []
    return ["C got the lock that B holds"]


main(check)
