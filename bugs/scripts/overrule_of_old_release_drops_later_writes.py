"""Right: a member of this release that "has taken writes since" an overrule keeps its data, and one that "has removed the overruled
member meanwhile ... goes on" (docs/storage.md: The overrule). The manual excepts only a member of 0.4.0 that joins.

Members 1 and 2 of five still run 0.4.0 ($RELEASED), and are cut off. 1 is overruled and 2 joins it. The three upgraded members remove 1 and
confirm a write. 1 and 2 are upgraded, and the network heals. CONTROL=1: 1 and 2 run this release from the start.
Then 1 and 2 are emptied, which is the manual's way to keep that write, and the majority must serve it.
With the argument `three` there are three members, only 1 is old and cut off, and nobody is removed.
"""

import os
import shutil
import sys
import time

from alone import TIDEMARK
from etcdrig import main, need, until
from split_network import Network, listed, put, real, spawn, state, tm

CONTROL, THREE = os.environ.get("CONTROL") == "1", "three" in sys.argv


def check(rig):
    everyone, few = {n: n for n in range(1, 4 if THREE else 6)}, (1,) if THREE else (1, 2)
    net = Network(everyone)
    running = {n: spawn(rig, n, everyone, binary=os.environ["RELEASED"] if n in few and not CONTROL else TIDEMARK) for n in everyone}
    [rig.ready(real(n)) for n in everyone]
    need(put(1, "first"), "no first write")
    time.sleep(1)
    net.split(*few)
    time.sleep(3)
    need(until(lambda: tm(1, "overrule", "--accept-data-loss"), 10, 1), "the overrule is refused")
    need(until(lambda: listed(few[-1]), 15), "the new history is not served")
    need(THREE or until(lambda: tm(3, "member", "remove", "s1"), 10, 1), "the removal is refused")
    need(until(lambda: put(3, "later"), 10), "the majority does not serve")
    for n in few:
        running[n].terminate()
        running[n].wait()
        running[n] = spawn(rig, n, everyone)
    time.sleep(3)
    net.split()
    time.sleep(10)
    [print(n, listed(n), state(n)) for n in everyone]
    shown = listed(3)
    if shown and "later" not in shown:
        return ["members of this release serve without a write that they confirmed after the overrule"]
    for n in few:
        running[n].terminate()
        running[n].wait()
        shutil.rmtree(rig.dir / f"m{n}")
    for n in few:
        spawn(rig, n, everyone)
    # The last of them was not removed, and so must join.
    is_kept = until(lambda: all("later" in (listed(n) or []) for n in (3, few[-1])), 60)
    [print(n, listed(n), state(n)) for n in everyone]
    return ["the write is not served after the overruled side was emptied"] * (not is_kept)


main(check)
