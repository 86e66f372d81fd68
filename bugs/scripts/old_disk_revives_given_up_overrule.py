"""Right: one old disk of three loses no write. The others pause for it with their data, and go on after `tidemark resolve`.

Member 1 is cut off, and the others confirm a write. 1 is overruled and stopped. The operator keeps the majority: 1 is emptied and rejoins.
Later its machine is rolled back to a copy from before the emptying. Cases:
  idle     nobody has written since the overrule
  behind   1 and 2 have confirmed a write since, while 3 was cut off
CONTROL=1: the copy is from before the overrule.
"""

import os
import shutil
import sys
import time

from etcdrig import main, need, until
from histories import keep_own, pause_faults
from split_network import Network, listed, put, real, spawn, state, tm

BEHIND = "behind" in sys.argv


def check(rig):
    everyone = {n: n for n in (1, 2, 3)}
    net = Network(everyone)
    running = {n: spawn(rig, n, everyone) for n in everyone}
    [rig.ready(real(n)) for n in everyone]
    need(put(1, "first"), "no first write")
    net.split(1)
    need(until(lambda: put(2, "kept"), 10), "the majority does not serve")
    time.sleep(3)
    os.environ.get("CONTROL") == "1" or need(until(lambda: tm(1, "overrule", "--accept-data-loss"), 10, 1), "the overrule is refused")
    rig.kill(running[1])
    (rig.dir / "m1").rename(rig.dir / "copy")
    net.split()
    running[1] = spawn(rig, 1, everyone)
    rig.ready(real(1))
    need("kept" in listed(1), "1 has not rejoined")
    time.sleep(2)
    if BEHIND:
        net.split(3)
        need(until(lambda: put(2, "later"), 10), "two members do not serve")
    confirmed = listed(2)
    rig.kill(running[1])
    shutil.rmtree(rig.dir / "m1")
    (rig.dir / "copy").rename(rig.dir / "m1")
    spawn(rig, 1, everyone)
    time.sleep(1)
    net.split()
    time.sleep(8)
    if os.environ.get("CONTROL") != "1":
        if faults := pause_faults(rig, real(2), real(3)):
            return faults
        keep_own(real(2))
    served = until(lambda: listed(2), 8)
    for n in everyone:
        print(n, state(n), listed(n), [it.name for it in (rig.dir / f"m{n}").glob("aside-*")])
    return [] if served == confirmed else [f"the store had confirmed {confirmed}, and serves {served}"]


main(check)
