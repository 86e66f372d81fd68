"""Right: a waiting member names whom it waits for, and `member remove` takes out one that is gone (docs/storage.md: The overrule; Starting).
"To give those writes up, empty its directory."

Member 1 is cut off, overruled, confirms a write and is restarted. 2 and 3 confirm one too, and the network heals. The operator keeps the new
history: 2 and 3 are stopped and emptied, 2 is started, and 3 is gone for good. CONTROL=1: the network heals only after they are emptied.
"""

import os
import shutil
import time

from etcdrig import main, need, until
from split_network import Network, listed, put, real, spawn, state, tm


def check(rig):
    everyone = {n: n for n in (1, 2, 3)}
    net = Network(everyone)
    running = {n: spawn(rig, n, everyone) for n in everyone}
    [rig.ready(real(n)) for n in everyone]
    need(put(1, "first"), "no first write")
    net.split(1)
    time.sleep(3)
    need(until(lambda: tm(1, "overrule", "--accept-data-loss"), 10, 1), "the overrule is refused")
    need(until(lambda: put(1, "after"), 10) and until(lambda: put(2, "given-up"), 10), "a side does not serve")
    running[1].terminate()
    running[1].wait()
    rig.founder.order(spawn(rig, 1, everyone), "found", "--from-disk")
    os.environ.get("CONTROL") == "1" or net.split()
    time.sleep(4)
    rig.kill(running[2], running[3])
    [shutil.rmtree(rig.dir / f"m{n}") for n in (2, 3)]
    net.split()
    spawn(rig, 2, everyone)
    time.sleep(5)
    until(lambda: tm(1, "member", "remove", "s3"), 5, 2)
    if until(lambda: "after" in (listed(1) or []), 8):
        return []
    return [f"member 1 holds the only copy of the store, cannot remove s3, and says: {state(1)}"]


main(check)
