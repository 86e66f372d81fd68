"""Right: the old disk of an overrule stops the store only until `tidemark resolve`, which needs no answer from it, and never stops it again.

Member 1 is cut off, overruled and stopped. The operator keeps the majority: 1 is emptied and rejoins. Later its machine is rolled back to a
copy of its disk from before the emptying. While it is down, 2 is restarted. Then 1 starts, and is switched off. CONTROL=1: 2 is not restarted.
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
    rig.kill(running[1])
    (rig.dir / "m1").rename(rig.dir / "copy")
    net.split()
    running[1] = spawn(rig, 1, everyone)
    rig.ready(real(1))
    need(until(lambda: put(1, "kept"), 10), "the store does not serve")
    time.sleep(1)
    rig.kill(running[1])
    if os.environ.get("CONTROL") != "1":
        need(until(lambda: put(2, "between"), 10), "two members do not serve")
        running[2].terminate(), running[2].wait()
        spawn(rig, 2, everyone)
        need(until(lambda: put(2, "restarted"), 15), "2 does not serve after its restart")
    shutil.rmtree(rig.dir / "m1")
    (rig.dir / "copy").rename(rig.dir / "m1")
    running[1] = spawn(rig, 1, everyone)
    time.sleep(5)
    print(*(f"{n} {state(n)}" for n in everyone), sep="\n")
    rig.kill(running[1])
    if faults := pause_faults(rig, real(2), real(3)):
        return faults
    keep_own(real(2))
    if not until(lambda: put(2, "later"), 12):
        return [f"one old disk ran for 5 s, and the two others stay down: {state(2)}"]
    spawn(rig, 1, everyone)
    time.sleep(5)
    return [] if put(2, "again") and "kept" in listed(2) else [f"the same disk has stopped them again: {state(2)}"]


main(check)
