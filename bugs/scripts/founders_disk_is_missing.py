"""Right: the store never answers without a write that it has confirmed.

Members 2 and 3 are down. 1 is overruled and confirms a write. All three start, 1 without its volume.
CONTROL=1: 1 has its volume.
"""

import os
import time

from etcdrig import main, need, until
from split_network import Network, listed, put, real, spawn, tm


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
    if os.environ.get("CONTROL") != "1":
        (rig.dir / "m1").rename(rig.dir / "volume")
    [spawn(rig, n, everyone) for n in everyone]
    served = until(lambda: listed(2), 15, 0.5)
    return [f"the store serves {served}, without the write that is on the missing volume"] * bool(served and "new" not in served)


main(check)
