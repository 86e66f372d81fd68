"""Right: two overruled members that meet both pause with their data, and the one that the operator keeps serves (docs/storage.md).

Member 3 loses its disk, and 1 and 2 are cut off from each other. Each is overruled, and restarted. The network heals, and 3 starts empty.
CONTROL=1: they are not restarted.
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
    rig.kill(running[3])
    shutil.rmtree(rig.dir / "m3")
    net.split(1)
    time.sleep(4)
    for n in (1, 2):
        need(until(lambda: tm(n, "overrule", "--accept-data-loss"), 10, 1), "an overrule is refused")
        need(until(lambda: put(n, f"at-{n}"), 10), "it does not serve")
    for n in () if os.environ.get("CONTROL") == "1" else (1, 2):
        running[n].terminate(), running[n].wait()
        running[n] = spawn(rig, n, everyone)
        rig.founder.order(running[n], "found", "--from-disk")
    net.split()
    spawn(rig, 3, everyone)
    if faults := pause_faults(rig, real(1), real(2)):
        return faults
    keep_own(real(1))
    if until(lambda: all(listed(n) == ["at-1", "first"] for n in everyone), 20, 1):
        return []
    [print(n, state(n)) for n in everyone]
    return ["all members run and reach each other, and not all serve the history that was kept"]


main(check)
