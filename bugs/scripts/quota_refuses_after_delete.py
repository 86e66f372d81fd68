"""A store at its quota takes every write again as soon as there is room.

A full store is emptied through the leader while one follower is paused for a moment. After the delete has been acknowledged, a put is
sent to that follower. CONTROL=1 sends it to the leader.
"""

import os
import signal
import time

from etcdrig import Kv, get, main, need, pb

CONTROL = os.environ.get("CONTROL") == "1"
ROUNDS = 10


def check(rig):
    processes = rig.three_stores("--quota-bytes", "1MiB")
    is_leader = lambda port: (status := Kv(port).call("Maintenance/Status"))[4] == status[1, 2]
    follower, _, leader = sorted(rig.stores, key=is_leader)
    paused, target = processes[rig.stores.index(follower)], leader if CONTROL else follower
    kv, other = Kv(leader), Kv(target)
    refused = 0
    for _ in range(ROUNDS):
        need(not all(kv.call("KV/Put", f1=f"/bulk/{it}", f2=bytes(10_000)) for it in range(200)), "the store did not fill")
        need(other.call("KV/Range", f1="/none"), "no read")
        paused.send_signal(signal.SIGSTOP)
        for _ in range(10):  # So that the follower needs a moment to catch up.
            kv.put_all([(f"/bulk/{it}", os.urandom(10_000)) for it in range(90)])
        need(kv.call("KV/DeleteRange", f1="/bulk/", f2="/bulk0")[2], "nothing was deleted")
        other.open("KV/Put")
        other.send(pb(f1="/bulk/new", f2=bytes(12_000)), last=True)
        time.sleep(0.05)
        paused.send_signal(signal.SIGCONT)
        refused += other.receive() is None
    print(
        *[line for line in get(follower, "/metrics")[1].decode().splitlines() if line.startswith("tidemark_store_") and "refus" in line],
        sep="\n",
    )
    return [f"{refused} of {ROUNDS} puts were refused, although an acknowledged delete had emptied the store"] if refused else []


main(check)
