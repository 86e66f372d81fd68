"""Right: a majority that has stopped for an overrule serves again, with its writes, once the operator has done what its /readyz says.

Member 1 is cut off and overruled. 2 and 3 confirm a write, and stop serving when the network heals. The operator stops 1 and empties its
directory, and runs the command that they give. CONTROL=1 also starts 1 again.
"""

import os
import shutil
import time

from etcdrig import main, need, until
from histories import keep_own, pause_faults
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
    need(until(lambda: put(2, "kept"), 10), "the majority does not serve")
    net.split()
    time.sleep(4)
    running[1].terminate()
    running[1].wait()
    shutil.rmtree(rig.dir / "m1")
    if os.environ.get("CONTROL") == "1":
        spawn(rig, 1, everyone)
    if faults := pause_faults(rig, real(2), real(3)):
        return faults
    keep_own(real(2))
    serves = lambda: "kept" in (listed(2) or [])
    if until(serves, 12):
        return []
    said = state(2)
    tm(2, "member", "remove", "s1")
    for n in (2, 3):
        running[n].terminate()
        running[n].wait()
        spawn(rig, n, everyone)
        time.sleep(3)
    print("after restarts in turn:", serves(), state(2))
    return [f"two of three members run and nothing else does, and member 2 says: {said}"]


main(check)
