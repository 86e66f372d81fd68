"""Right: a lock that a cache has granted stays held when a call on the same lease is cancelled at etcd itself.

A holds a lock, and B's call waits at a member of etcd, which is then paused. A unlocks. B calls again at a cache, gets the lock, and cancels
its first call. The member wakes. C must not get the lock. Then the same, with B's call at the cache as its first.
CONTROL=1 puts Tidemark's store in etcd's place.
"""

import os
import signal
import time

from etcdrig import *

LOCK = "/v3lockpb.Lock/Lock"


def attempt(member, port, is_cache_first):
    kv, cached, direct, name = Kv(SIDE), Kv(SIDE), Kv(port), f"lock-{is_cache_first}"
    a, b, c = (kv.call("Lease/LeaseGrant", f1=300)[2] for _ in range(3))

    def begin(server):
        server.call("Maintenance/Status")
        server.open(LOCK), server.send(pb(f1=name, f2=b), last=True)

    held = kv.call(LOCK, f1=name, f2=a)[2]
    for server in [cached, direct] if is_cache_first else [direct]:
        begin(server)
        need(until(lambda: kv.call("KV/Range", f1=f"{name}/{b:x}")[4], 10), "B does not wait")
    time.sleep(0.3)
    member.send_signal(signal.SIGSTOP)
    time.sleep(0.1)
    need(kv.call("/v3lockpb.Lock/Unlock", f1=held), "A did not unlock")
    if not is_cache_first:
        begin(cached)
    need(cached.receive(), "B did not get the lock")
    need(kv.call("KV/Range", f1=f"{name}/{b:x}")[4], "B's key was gone before it cancelled anything")
    direct.socket.close()
    time.sleep(0.3)
    member.send_signal(signal.SIGCONT)
    try:
        need(Kv(SIDE, 8).call(LOCK, f1=name, f2=c), "C's call failed")
    except TimeoutError:
        return []
    return [f"C got the lock that B holds, by a key that {'the cache' if is_cache_first else 'etcd'} created"]


def check(rig):
    members = rig.three_stores() if os.environ.get("CONTROL") == "1" else etcd(rig, 3)
    status = [Kv(port).call("Maintenance/Status") for port in rig.stores]
    at = next(at for at, it in enumerate(status) if it[4] != it[1, 2])
    rig.spawn(FULL, "cache", "--upstream", url(rig.stores[at - 1]), "--etcd-listen", f"127.0.0.1:{SIDE}"), rig.ready(FULL)
    return [fault for is_cache_first in (False, True) for fault in attempt(members[at], rig.stores[at], is_cache_first)]


main(check)
