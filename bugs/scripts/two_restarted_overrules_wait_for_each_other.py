"""Right: of two overruled members that meet, one side stops serving and keeps its data, and the other serves (docs/storage.md: The overrule).

Member 3 loses its disk, and 1 and 2 are cut off from each other. Each is overruled, and restarted. The network heals, and 3 starts empty.
CONTROL=1: they are not restarted.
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
    net.split()
    spawn(rig, 3, everyone)
    if until(lambda: any(map(listed, everyone)), 20, 1):
        return []
    [print(n, state(n)) for n in everyone]
    tm(1, "status")
    way_out = tm(1, "overrule", "--accept-data-loss")
    time.sleep(5)
    [print(n, state(n), listed(n)) for n in everyone]
    return [f"all members run and reach each other, and none serves; a third overrule {'works' if way_out else 'is refused'}"]


main(check)
