"""Right: a lock that a cache has granted stays held when a call on the same lease is cancelled at etcd itself.

A holds a lock, and B's call waits at a member of etcd, which is then paused. A unlocks. B calls again at a cache, gets the lock, and cancels
its first call. The member wakes. C must not get the lock. Then the same, with B's call at the cache as its first.
CONTROL=1 puts Tidemark's store in etcd's place. NO_CACHE=1 starts no cache, and sends its calls to another member.
"""

import os
import signal
import time

from etcdrig import *

LOCK = "/v3lockpb.Lock/Lock"
NO_CACHE = os.environ.get("NO_CACHE") == "1"


def attempt(member, port, front, is_cache_first):
    kv, cached, direct, name = Kv(front), Kv(front), Kv(port), f"lock-{is_cache_first}"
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
        need(Kv(front, 8).call(LOCK, f1=name, f2=c), "C's call failed")
    except TimeoutError:
        return []
    return [f"C got the lock that B holds, by a key that {'its other call' if is_cache_first else 'the cancelled call'} created"]


def check(rig):
    members = rig.three_stores() if os.environ.get("CONTROL") == "1" else etcd(rig, 3)
    status = [Kv(port).call("Maintenance/Status") for port in rig.stores]
    at = next(at for at, it in enumerate(status) if it[4] != it[1, 2])
    front = rig.stores[at - 1] if NO_CACHE else SIDE
    if not NO_CACHE:
        rig.spawn(FULL, "cache", "--upstream", url(rig.stores[at - 1]), "--etcd-listen", f"127.0.0.1:{SIDE}"), rig.ready(FULL)
    return [fault for is_cache_first in (False, True) for fault in attempt(members[at], rig.stores[at], front, is_cache_first)]


main(check)
