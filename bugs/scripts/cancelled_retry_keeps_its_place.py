"""Right: "A call that is cancelled or fails loses its place", and "After an error, call again" (docs/etcd-api.md: Locks and elections).

A learner has been added and is not started yet. A holds a lock. B's call waits at a member that crashes and comes back.
B calls again on its lease, and gives up while it still waits. A unlocks. C must get the lock. CONTROL=1 adds no learner.
"""

from alone import *
from etcdrig import Kv, pb

LOCK = "/v3lockpb.Lock/Lock"


def line(port):
    return [key[6] for key in sorted(Kv(port).call("KV/Range", f1="l/", f2="l0").each(2), key=lambda key: key[2])]


def begin_lock(port, lease):
    call = Kv(port)
    call.call("Maintenance/Status")
    call.open(LOCK)
    call.send(pb(f1="l", f2=lease), last=True)
    return call


def check(rig):
    members = rig.three_stores()
    status = [Kv(port).call("Maintenance/Status") for port in rig.stores]
    at = next(at for at, it in enumerate(status) if it[4] != it[1, 2])
    doomed, good = rig.stores[at], rig.stores[at - 1]
    if os.environ.get("CONTROL") != "1":
        rig.run("member", "add", "--learner", "s4", url(STORE + 3), "--endpoints", url(good))
    time.sleep(2)
    a, b, c = (Kv(good).call("Lease/LeaseGrant", f1=300)[2] for _ in range(3))
    need(Kv(good).call(LOCK, f1="l", f2=a), "A's call failed")
    first = begin_lock(doomed, b)
    need(until(lambda: line(good) == [a, b], 10), "B does not wait")
    rig.kill(members[at])
    rig.processes.append(subprocess.Popen(members[at].args, cwd=rig.dir, stderr=subprocess.DEVNULL))
    retry = begin_lock(good, b)
    time.sleep(1)
    retry.socket.close(), first.socket.close()
    time.sleep(1)
    Kv(good).call("KV/DeleteRange", f1=f"l/{a:x}")
    try:
        need(Kv(good, 15).call(LOCK, f1="l", f2=c), "C's call failed")
        return []
    except TimeoutError:
        return [f"C waited 15 s for a lock that nobody holds; B's key is first: {line(good)[:1] == [b]}"]


main(check)
