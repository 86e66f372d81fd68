"""Right: a member with later writes stops for an overruled member that has restarted (docs/storage.md: The overrule).

Members 1 and 2 of five are cut off. 1 is overruled and 2 joins it. 1 loses its disk, so 2 is overruled, confirms a write, and is restarted.
The network heals. 1 starts with a new disk, and then 2. CONTROL=1: 2 starts first.
"""

import os
import shutil
import time

from etcdrig import main, need, until
from split_network import Network, listed, put, real, spawn, state, tm


def check(rig):
    everyone = {n: n for n in range(1, 6)}
    net = Network(everyone)
    running = {n: spawn(rig, n, everyone) for n in everyone}
    [rig.ready(real(n)) for n in everyone]
    need(put(1, "first"), "no first write")
    net.split(1, 2)
    time.sleep(3)
    need(until(lambda: tm(1, "overrule", "--accept-data-loss"), 10, 1), "the overrule is refused")
    need(until(lambda: listed(2), 15), "2 did not join")
    rig.kill(running[1])
    shutil.rmtree(rig.dir / "m1")
    time.sleep(3)
    need(until(lambda: tm(2, "overrule", "--accept-data-loss"), 10, 1), "the second overrule is refused")
    need(until(lambda: put(2, "new"), 10) and until(lambda: put(3, "old"), 10), "a side does not serve")
    rig.kill(running[2])
    net.split()
    for n in (2, 1) if os.environ.get("CONTROL") == "1" else (1, 2):
        spawn(rig, n, everyone)
        time.sleep(5)
    [print(n, state(n)) for n in everyone]
    served = listed(3)
    return [f"the ended history serves {served}, without the write that 2 confirmed"] if served and "new" not in served else []


main(check)
