"""Right: a Lock call that fails or is cancelled loses its place, and calling again cleans up after it (docs/etcd-api.md, Locks and elections).

Ten clients wait for ten locks at a cache in front of etcd, whose links to them and to etcd then stall. Each client gives its call up, calls again on the
same lease at another cache, gets the lock, and unlocks it. After 2 s the link to etcd flows again, and half a second later those of the clients do.
All locks must be free afterwards. CONTROL=1 stalls nothing.
"""

import os
import time

from etcdrig import BASE, ETCDS, FULL, FULL2, SIDE, SIDE2, Kv, etcd, main, need, pb, until, url
from member_relay import Relay

CONTROL, LOCKS = os.environ.get("CONTROL") == "1", [f"/locks/{number}" for number in range(10)]
LOCK, UNLOCK = "/v3lockpb.Lock/Lock", "/v3lockpb.Lock/Unlock"


def check(rig):
    etcd(rig)
    links = [Relay(BASE, ETCDS[0]), Relay(BASE + 1, SIDE)]
    rig.spawn(FULL, "cache", "--upstream", url(BASE), "--etcd-listen", f"127.0.0.1:{SIDE}")
    rig.ready(FULL)
    rig.cache(FULL2, "--etcd-listen", f"127.0.0.1:{SIDE2}")
    kv = Kv(SIDE2)
    line = lambda name: kv.call("KV/Range", f1=f"{name}/", f2=f"{name}0").each(2)
    holder, session = (kv.call("Lease/LeaseGrant", f1=600)[2] for _ in range(2))
    held = [kv.call(LOCK, f1=name, f2=holder)[2] for name in LOCKS]
    waiters = [Kv(BASE + 1) for _ in LOCKS]
    for name, waiter in zip(LOCKS, waiters):
        waiter.open(LOCK)
        waiter.send(pb(f1=name, f2=session), last=True)
        waiter.pump()
    need(until(lambda: all(len(line(name)) == 2 for name in LOCKS), 10), "the calls do not wait")
    time.sleep(0.5)
    for link in [] if CONTROL else links:
        for flow in link.flows.values():
            flow.clear()
    for waiter in waiters:
        waiter.frame(3, 0, waiter.stream, (8).to_bytes(4, "big"))  # RST_STREAM with CANCEL, as gRPC sends.
    time.sleep(1)
    for name, key in zip(LOCKS, held):
        need(kv.call(UNLOCK, f1=key), "the holder could not unlock")
        need(kv.call(UNLOCK, f1=kv.call(LOCK, f1=name, f2=session)[2]), "the second call could not unlock")
    need(not any(map(line, LOCKS)), "a lock is not free")
    for link in links:
        time.sleep(0.5)
        for flow in link.flows.values():
            flow.set()
    time.sleep(10)
    if not (revived := [name for name in LOCKS if line(name)]):
        return []
    try:
        Kv(SIDE2, 8).call(LOCK, f1=revived[0], f2=holder)
    except TimeoutError:
        return [f"{len(revived)} of 10 locks that were unlocked are held again by cancelled calls, and a new caller still waits 18 s later"]
    return []


main(check)
