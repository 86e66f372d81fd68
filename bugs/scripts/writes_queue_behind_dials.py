"""A write at a cache waits at most 10 s for a member to take it, and fails at once if the cache has been cut off for 10 s.

  cut_off:    all three members are frozen for 13 s. Then five clients write at the cache.
  one_member: only the follower that the cache uses is frozen, before the cache's first write. Five clients write at that moment.
CONTROL=1 kills the members instead, so that connections are refused.
"""

import os
import shutil
import signal
import sys
import threading
import time

from etcdrig import FULL, SIDE, Kv, main, need, until

FAULT = signal.SIGKILL if os.environ.get("CONTROL") else signal.SIGSTOP


def seconds_to_answer(clients):
    took = []

    def write(client):
        began = time.monotonic()
        client.call("KV/Put", f1="/registry/a", f2="2")
        took.append(round(time.monotonic() - began, 1))

    for client in clients:
        threading.Thread(target=write, args=(client,), daemon=True).start()
    until(lambda: len(took) == len(clients), 60)
    return took + [60.0] * (len(clients) - len(took))


def cut_off(rig, members):
    rig.cache(FULL, "--etcd-listen", f"127.0.0.1:{SIDE}")
    for member in members:
        member.send_signal(FAULT)
    time.sleep(13)
    return seconds_to_answer([Kv(SIDE) for _ in range(5)]), 2


def one_member(rig, members):
    status = [Kv(port).call("Maintenance/Status") for port in rig.stores]
    ids = [it[1, 2] for it in status]
    for _ in range(20):
        cache = rig.cache(FULL, "--etcd-listen", f"127.0.0.1:{SIDE}")
        # A range that is passed on has a connection of its own, and names the member that answered.
        used = Kv(SIDE).call("KV/Range", f1="a", f2="b")[1, 2]
        if used != status[0][4]:
            clients = [Kv(SIDE) for _ in range(5)]
            members[ids.index(used)].send_signal(FAULT)
            return seconds_to_answer(clients), 15
        rig.kill(cache)
    need(False, "the cache never used a follower")


def check(rig):
    faults = []
    for case in (cut_off, one_member):
        if sys.argv[1:] in ([], [case.__name__]):
            members = rig.three_stores()
            Kv(rig.stores[0]).put("/registry/a", "1")
            took, limit = case(rig, members)
            faults += [f"{case.__name__}: the writes were answered after {took} s"] if max(took) > limit else []
            rig.kill(*rig.processes)
            for port in rig.stores:
                shutil.rmtree(rig.dir / f"s{port}")
                rig.founder.expect_new_store()
    return faults


main(check)
