"""Right: the Lock service and Go's `concurrency` package exclude each other, also on a lease on which a Lock call has failed.

B's Lock call fails, and B goes on with the transaction of Go's mutex, on the same lease. While B so holds the lock, C must not get it.
"crash": B's call waited at a member that is killed. "late": it timed out at a member that was paused, and wakes afterwards.
In "waiting", Go's election waits on B's key, and a call on that lease is cancelled. The election never looks at its key again, so that must stay.
CONTROL=1 gives the failed calls a lease of their own.
"""

from etcdrig import Kv, pb
from alone import *

LOCK, CONTROL = "/v3lockpb.Lock/Lock", os.environ.get("CONTROL") == "1"


def line(port, name):
    """The leases in line, the holder's first."""
    keys = Kv(port).call("KV/Range", f1=f"{name}/", f2=f"{name}0").each(2)
    return [key[6] for key in sorted(keys, key=lambda key: key[2])]


def join_as_go_does(port, name, lease):
    key = f"{name}/{lease:x}"
    is_absent, put, get = pb(f2=1, f3=key, f5=0), pb(f2=pb(f1=key, f3=lease)), pb(f1=pb(f1=key))
    get_owner = pb(f1=pb(f1=f"{name}/", f2=f"{name}0", f3=1, f5=1, f6=2))
    answer = Kv(port).call("KV/Txn", f1=is_absent, f2=[put, get_owner], f3=[get, get_owner])
    need(answer and len(answer.each(3)) == 2, "the mutex's transaction failed")


def begin_lock(port, name, lease):
    call = Kv(port)
    call.call("Maintenance/Status")
    call.open(LOCK)
    call.send(pb(f1=name, f2=lease), last=True)
    return call


def check(rig):
    members = rig.three_stores()
    status = [Kv(port).call("Maintenance/Status") for port in rig.stores]
    at = next(at for at, it in enumerate(status) if it[4] != it[1, 2])
    follower, doomed, good = members.pop(at), rig.stores[at], rig.stores[at - 1]
    a, b, c, other = (Kv(good).call("Lease/LeaseGrant", f1=300)[2] for _ in range(4))
    failing, faults = other if CONTROL else b, []

    def judge(name):
        need(until(lambda: line(good, name)[:1] in ([b], []), 10), f"{name}: B's turn did not come")
        try:
            need(Kv(good, 8).call(LOCK, f1=name, f2=c), f"{name}: C's call failed")
            faults.append(f"{name}: C got the lock that B holds")
        except TimeoutError:
            pass

    need(Kv(good).call(LOCK, f1="waiting", f2=a), "A's call failed")
    join_as_go_does(good, "waiting", b)
    call = begin_lock(good, "waiting", failing)
    time.sleep(0.5)
    call.socket.close()
    time.sleep(0.5)
    Kv(good).call("KV/DeleteRange", f1=f"waiting/{a:x}")
    judge("waiting")

    [it.send_signal(signal.SIGSTOP) for it in members]
    call = begin_lock(doomed, "late", failing)
    time.sleep(0.1)
    follower.send_signal(signal.SIGSTOP)
    [it.send_signal(signal.SIGCONT) for it in members]
    need(until(lambda: line(good, "late") == [failing], 10), "the paused member's write was not committed")
    call.socket.close()
    join_as_go_does(good, "late", b)
    follower.send_signal(signal.SIGCONT)
    time.sleep(2)
    judge("late")

    need(Kv(good).call(LOCK, f1="crash", f2=a), "A's call failed")
    call = begin_lock(doomed, "crash", failing)
    need(until(lambda: line(good, "crash") == [a, failing], 10), "B does not wait")
    rig.kill(follower)
    need(until(lambda: get(good, "/health")[0] == 200, 10), "the store has no leader")
    join_as_go_does(good, "crash", b)
    Kv(good).call("KV/DeleteRange", f1=f"crash/{a:x}")
    judge("crash")
    return faults


main(check)
