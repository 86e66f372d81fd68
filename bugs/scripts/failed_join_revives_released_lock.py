"""Right: "after an error, call again or revoke the lease" (docs/etcd-api.md), and a lock that was then granted and released is free.

A cache stands in front of three members of etcd. The leader is paused, and ten callers each ask the cache for a free lock of their own. One that gets
an error calls again. Each unlocks. Then the leader wakes. No key may come back. CONTROL=1 pauses no member.
"""

import os
import signal
import time

from etcdrig import FULL, SIDE, Kv, etcd, main, need, pb, until

CONTROL, LOCK, UNLOCK = os.environ.get("CONTROL") == "1", "/v3lockpb.Lock/Lock", "/v3lockpb.Lock/Unlock"


def attempt(rig, members, number):
    rig.ready(FULL)
    kv, callers = Kv(SIDE), {f"lock-{number}-{at}": Kv(SIDE) for at in range(10)}
    session, other = (kv.call("Lease/LeaseGrant", f1=600)[2] for _ in range(2))
    status = [Kv(port).call("Maintenance/Status") for port in rig.stores]
    leader = next(member for member, it in zip(members, status) if it[4] == it[1, 2])
    if not CONTROL:
        leader.send_signal(signal.SIGSTOP)
    for name, caller in callers.items():
        caller.open(LOCK)
        caller.send(pb(f1=name, f2=session), last=True)
    answers = {name: caller.receive() for name, caller in callers.items()}
    for name, answer in answers.items():
        need(granted := answer or until(lambda it=name: kv.call(LOCK, f1=it, f2=session), 20), "the second call got no lock")
        need(until(lambda it=granted: kv.call(UNLOCK, f1=it[2]), 20), "it could not unlock")
    leader.send_signal(signal.SIGCONT)
    time.sleep(3)
    back = [name for name in callers if until(lambda it=name: kv.call("KV/Range", f1=f"{it}/{session:x}"), 20)[4]]
    print(f"  round {number}: {list(answers.values()).count(None)} first calls failed, and {len(back)} keys came back", flush=True)
    try:
        if back:
            Kv(SIDE, 10).call(LOCK, f1=back[0], f2=other)
    except TimeoutError:
        return [f"{len(back)} of 10 locks that were called again and unlocked are held with no call, and the next caller waits"]
    return []


def check(rig):
    members = etcd(rig, 3)
    rig.cache(FULL, "--etcd-listen", f"127.0.0.1:{SIDE}")
    for number in range(3):
        if faults := attempt(rig, members, number):
            return faults
    return []


main(check)
