"""Right: one old disk of three loses no write, however often it was overruled. The others pause for it, and go on after `tidemark resolve`.

Member 1 is cut off, and the others confirm a write. 1 is overruled, restarts, waits, and is overruled again. Then it is emptied and rejoins.
Later it starts from a copy from before the emptying. No other member restarts. CONTROL=1: 1 is overruled only once.
"""

import os
import shutil
import time

from etcdrig import main, need, until
from histories import keep_own, pause_faults
from split_network import Network, listed, put, real, spawn, tm


def check(rig):
    everyone = {n: n for n in (1, 2, 3)}
    net = Network(everyone)
    running = {n: spawn(rig, n, everyone) for n in everyone}
    [rig.ready(real(n)) for n in everyone]
    need(put(1, "first"), "no first write")
    net.split(1)
    need(until(lambda: put(2, "kept"), 10), "the majority does not serve")
    for _ in range(1 if os.environ.get("CONTROL") == "1" else 2):
        time.sleep(3)
        need(until(lambda: tm(1, "overrule", "--accept-data-loss"), 10, 1), "the overrule is refused")
        rig.kill(running[1])
        running[1] = spawn(rig, 1, everyone)
    rig.kill(running[1])
    (rig.dir / "m1").rename(rig.dir / "copy")
    net.split()
    running[1] = spawn(rig, 1, everyone)
    rig.ready(real(1))
    need("kept" in listed(1), "1 has not rejoined")
    rig.kill(running[1])
    shutil.rmtree(rig.dir / "m1")
    (rig.dir / "copy").rename(rig.dir / "m1")
    spawn(rig, 1, everyone)
    time.sleep(8)
    if faults := pause_faults(rig, real(2), real(3)):
        return faults
    keep_own(real(2))
    served = until(lambda: listed(2), 8)
    return [] if served == ["first", "kept"] else [f"the store had confirmed first and kept, and serves {served}"]


main(check)
