"""Right: members pause for the old disk of an overrule, whoever made it and whoever has been removed, and go on with their writes after `tidemark resolve`.

Members 1 and 2 of five are cut off. 1 is overruled and 2 joins. 2 is overruled and 1 joins. The operator keeps the majority:
1 is emptied and rejoins, and 2 is removed. Later 1 starts from a copy from before the emptying. CONTROL=1: 2 is emptied too.
"""

import os
import shutil
import time

from etcdrig import main, need, until
from histories import keep_own, pause_faults, set_aside
from split_network import Network, listed, put, real, spawn, state, tm


def check(rig):
    everyone = {n: n for n in range(1, 6)}
    net = Network(everyone)
    running = {n: spawn(rig, n, everyone) for n in everyone}
    [rig.ready(real(n)) for n in everyone]
    need(put(1, "first"), "no first write")
    net.split(1, 2)
    for founder, joiner in ((1, 2), (2, 1)):
        rig.kill(running[joiner])
        time.sleep(3)
        need(until(lambda n=founder: tm(n, "overrule", "--accept-data-loss"), 10, 1), "the overrule is refused")
        running[joiner] = spawn(rig, joiner, everyone)
        rig.ready(real(joiner))
    need(until(lambda: put(3, "later"), 10), "the majority does not serve")
    rig.kill(running[1], running[2])
    (rig.dir / "m1").rename(rig.dir / "copy")
    shutil.rmtree(rig.dir / "m2")
    net.split()
    running[1] = spawn(rig, 1, everyone)
    rig.ready(real(1))
    if os.environ.get("CONTROL") == "1":
        spawn(rig, 2, everyone)
        rig.ready(real(2))
    else:
        need(until(lambda: tm(3, "member", "remove", "s2"), 8, 1), "2 was not removed")
    rig.kill(running[1])
    shutil.rmtree(rig.dir / "m1")
    (rig.dir / "copy").rename(rig.dir / "m1")
    aside = frozenset(set_aside(rig))
    spawn(rig, 1, everyone)
    time.sleep(6)
    if faults := pause_faults(rig, real(3), real(4), real(5), aside_before=aside):
        return faults
    keep_own(real(3))
    served = until(lambda: listed(3) and listed(1), 6)
    return [] if served == ["first", "later"] else [f"the store serves {served}: {state(3)}"]


main(check)
