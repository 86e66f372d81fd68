"""Right: Lock calls that wait at a cache keep their places while the whole store has no leader, and after it has one again.

etcd-api.md lets such a call fail only "if the member that has it is cut off while the others go on". Here nobody is cut off and nobody
goes on: the two members that do not have the calls are frozen for 4 s (with the argument `kill`: killed, and started again), up to
five times. CONTROL=1 strikes only one of them.
"""

import os
import signal
import sys
import threading
import time

from etcdrig import *

WAITERS, KILL = 10, "kill" in sys.argv[1:]


def check(rig):
    members, failed = rig.three_stores(), []
    Kv(STORE).put("/registry/lock/holder", "")
    rig.cache(FULL, "--etcd-listen", f"127.0.0.1:{SIDE}")
    in_line = lambda: Kv(STORE).call("KV/Range", f1="/registry/lock/", f2="/registry/lock0", f9=1)[4] - 1

    def wait(lease):
        kv = Kv(SIDE, 300)
        kv.call("Lease/LeaseGrant", f1=300, f2=lease)
        try:
            failed.append(kv.call("/v3lockpb.Lock/Lock", f1="/registry/lock", f2=lease))
        except OSError:
            pass

    for lease in range(1, WAITERS + 1):
        threading.Thread(target=wait, args=(lease,), daemon=True).start()
        time.sleep(0.1)
    need(until(lambda: in_line() == WAITERS, 10), "the calls did not join the line")
    ids = [Kv(port).call("Maintenance/Status")[1, 2] for port in rig.stores]
    used = ids.index(Kv(SIDE).call("Maintenance/Status")[1, 2])
    others = [n for n in range(3) if n != used][: 1 if os.environ.get("CONTROL") else 2]
    for outage in range(1, 6):
        # The member that has the calls is a follower.
        if (leader := ids.index(Kv(STORE).call("Maintenance/Status")[4])) == used:
            Kv(rig.stores[leader]).call("Maintenance/MoveLeader", f1=ids[others[0]])
        time.sleep(1)
        for n in others:
            rig.kill(members[n]) if KILL else members[n].send_signal(signal.SIGSTOP)
        time.sleep(4)
        need(not failed, "a call failed during the outage")
        for n in others:
            if KILL:
                members[n] = rig.spawn(rig.stores[n], *members[n].args[1:-2])
            members[n].send_signal(signal.SIGCONT)
        for port in rig.stores:
            rig.ready(port)
        time.sleep(2.5)
        if failed:
            return [
                f"as outage {outage} ended, {len(failed)} of {WAITERS} waiting Lock calls failed, and {in_line()} keys are still in line"
            ]
    return []


main(check)
