"""Leases that are renewed in time at a cache do not end while the store has a leader and a majority.

One client renews 200 leases of 6 s on one stream, each every 2 s. The follower that the cache uses is frozen. The cache moves to another
member within a fraction of a second. With the argument `etcd`, real etcd is the upstream. CONTROL=1 freezes the other follower.
"""

import os
import signal
import sys
import threading
import time

import bulk
import h2lite
from etcdrig import FULL, SIDE, Kv, etcd, main, need, pb

LEASES, TTL = range(1, 201), 6


def renew(until):
    client = h2lite.Client(SIDE)
    stream = None
    for turn in range(10**6):
        if time.monotonic() > until:
            return
        if not stream or stream.ending:
            stream = bulk.call(client, "Lease/LeaseKeepAlive", ends=False)
        client.frame(h2lite.DATA, 0, stream.number, bulk.framed(pb(f1=LEASES[turn % len(LEASES)])))
        time.sleep(TTL / 3 / len(LEASES))


def check(rig):
    members = etcd(rig, 3) if "etcd" in sys.argv[1:] else rig.three_stores()
    Kv(rig.stores[0]).put("/registry/a", "1")
    status = [Kv(port).call("Maintenance/Status") for port in rig.stores]
    ids, leader = [it[1, 2] for it in status], status[0][4]
    for _ in range(20):
        cache = rig.cache(FULL, "--etcd-listen", f"127.0.0.1:{SIDE}")
        if Kv(SIDE).call("Maintenance/Status")[1, 2] != leader:
            break
        rig.kill(cache)
    at_leader = rig.stores[ids.index(leader)]
    bulk.calls(at_leader, "Lease/LeaseGrant", [pb(f1=TTL, f2=lease) for lease in LEASES])
    threading.Thread(target=renew, args=(time.monotonic() + 30,), daemon=True).start()
    bulk.calls(at_leader, "KV/Put", [pb(f1=f"/registry/held/{lease}", f3=lease) for lease in LEASES])
    alive = lambda: Kv(at_leader).call("KV/Range", f1="/registry/held/", f2="/registry/held0", f9=1)[4]
    time.sleep(TTL + 1)
    used = Kv(SIDE).call("Maintenance/Status")[1, 2]
    need(alive() == len(LEASES) and used != leader, "leases ended before the fault, or the cache uses the leader")
    [other] = set(ids) - {used, leader}
    members[ids.index(other if os.environ.get("CONTROL") else used)].send_signal(signal.SIGSTOP)
    time.sleep(1)
    began = time.monotonic()
    Kv(SIDE).put("/registry/a", "2")
    print(f"a second later, a write at the cache took {time.monotonic() - began:.2f} s")
    time.sleep(14)
    lost = len(LEASES) - alive()
    return [f"{lost} of {len(LEASES)} leases ended, and their keys are gone"] if lost else []


main(check)
