"""Right: no member overstates the time that a lease has left.

A client asks for a lease's time left while the followers of three members stand still for 0.35 s, too short for an election
or to count as an outage. The lease's key must then stay for at least the time that the answer gave.
CONTROL=1 leaves the pause out. 0.15 s are allowed for the leader's tick.
"""

from etcdrig import Kv
from alone import *

CONTROL = os.environ.get("CONTROL") == "1"


def check(rig):
    members = rig.three_stores()
    status = [Kv(port).call("Maintenance/Status") for port in rig.stores]
    at = next(at for at, it in enumerate(status) if it[4] == it[1, 2])
    followers, leader = members[:at] + members[at + 1 :], Kv(rig.stores[at])
    # Leases of different ages, so that some pass a whole second during a pause.
    leases, due, ended = [], {}, {}
    for i in range(20):
        leases.append(leader.call("Lease/LeaseGrant", f1=6)[2])
        leader.put(f"k/{i}", "v", leases[-1])
        time.sleep(0.05)
    for _ in range(4):
        if not CONTROL:
            [it.send_signal(signal.SIGSTOP) for it in followers]
            time.sleep(0.35)
            [it.send_signal(signal.SIGCONT) for it in followers]
        end = time.monotonic() + 0.33
        while time.monotonic() < end:
            for lease in leases:
                asked = time.monotonic()
                left = leader.call("Lease/LeaseTimeToLive", f1=lease)[3]
                due.setdefault(lease, []).append((asked, left))

    def all_ended():
        alive = {key[6] for key in leader.call("KV/Range", f1="k/", f2="k0").each(2)}
        for lease in set(leases) - alive:
            ended.setdefault(lease, time.monotonic())
        return not alive

    need(until(all_ended, 20, 0.002), "the leases did not end")
    over, left = max((asked + left - ended[lease], left) for lease in leases for asked, left in due[lease])
    print(f"  the largest overstatement was {over:.3f} s")
    return [f"a lease with {left} s left ended after {left - over:.2f} s"] if over > 0.15 else []


main(check)
