"""Right: one start without its volume costs an overruled member no write. Once the volume is back the others pause, and the operator can keep it.

Members 2 and 3 are down. 1 is overruled and confirms a write. All three start, 1 without its volume. 1 is restarted with its volume.
CONTROL=1: 1 stays down until it has its volume.
"""

import os
import shutil
import time

from etcdrig import main, need, until
from histories import keep_other, pause_faults
from split_network import Network, listed, put, real, spawn, state, tm


def check(rig):
    everyone = {n: n for n in (1, 2, 3)}
    Network(everyone)
    running = {n: spawn(rig, n, everyone) for n in everyone}
    [rig.ready(real(n)) for n in everyone]
    need(put(1, "first"), "no first write")
    rig.kill(running[2], running[3])
    time.sleep(3)
    need(until(lambda: tm(1, "overrule", "--accept-data-loss"), 10, 1), "the overrule is refused")
    need(until(lambda: put(1, "new"), 10), "1 does not serve")
    rig.kill(running[1])
    (rig.dir / "m1").rename(rig.dir / "volume")
    running |= {n: spawn(rig, n, everyone) for n in ((2, 3) if os.environ.get("CONTROL") == "1" else everyone)}
    rig.founder.order(running[1], "member", "disk-lost")  # The operator is wrong.
    time.sleep(5)
    rig.kill(running[1])
    shutil.rmtree(rig.dir / "m1", ignore_errors=True)
    (rig.dir / "volume").rename(rig.dir / "m1")
    rig.founder.order(spawn(rig, 1, everyone), "found", "--from-disk")
    if os.environ.get("CONTROL") != "1":
        if faults := pause_faults(rig, real(2), real(3)):
            return faults
        keep_other(real(2), real(1), real(3))
    is_joined = until(lambda: "new" in (listed(2) or []), 15, 0.5)
    [print(n, state(n)) for n in everyone]
    return [] if is_joined else [f"the store serves {listed(2)}, without the write that 1 confirmed and still holds"]


main(check)
