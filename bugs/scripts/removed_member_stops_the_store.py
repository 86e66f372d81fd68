"""Right: a removed member ends no history (journal/recovery.md: The overrule, rule 3), and "serves nothing" (docs/storage.md: Changes of members).

Members 1 and 2 of five are cut off. 1 is overruled, 2 joins it, and both lose power. The operator keeps the majority, which has served throughout:
1 is emptied and rejoins, and 2, whose machine is down, is removed. Later that machine boots. CONTROL=1: 2 never joined the overrule.
With the argument `old`, 2 runs 0.7.0 ($RELEASED_0_7), and it is the founder that is removed.
"""

import os
import shutil
import sys
import time

from alone import TIDEMARK
from etcdrig import main, need, until
from split_network import Network, listed, put, real, spawn, state, tm

CONTROL, OLD = os.environ.get("CONTROL") == "1", "old" in sys.argv


def check(rig):
    everyone = {n: n for n in range(1, 6)}
    net = Network(everyone)
    start = lambda n: spawn(rig, n, everyone, binary=os.environ["RELEASED_0_7"] if OLD and n == 2 else TIDEMARK)
    running = {n: start(n) for n in everyone}
    [rig.ready(real(n)) for n in everyone]
    need(put(1, "first"), "no first write")
    net.split(1, 2)
    time.sleep(3)
    CONTROL and rig.kill(running[2])
    need(until(lambda: tm(1, "overrule", "--accept-data-loss"), 10, 1), "the overrule is refused")
    need(CONTROL or until(lambda: listed(2), 15), "2 did not join")
    time.sleep(1)
    rig.kill(running[1], running[2])
    net.split()
    need(until(lambda: put(3, "kept"), 10), "the majority does not serve")
    if not OLD:
        shutil.rmtree(rig.dir / "m1")
        start(1)
        rig.ready(real(1))
    need(until(lambda: tm(3, "member", "remove", "s1" if OLD else "s2"), 10, 1), "the removal is refused")
    need(until(lambda: put(3, "later"), 10), "the store does not serve after the removal")
    returned = start(2)
    time.sleep(8)
    [print(n, state(n)) for n in everyone]
    if until(lambda: put(3, "last"), 5):
        return []
    said = state(3)
    rig.kill(returned)
    print("after 2 is stopped again, the store", "serves" if until(lambda: put(3, "last"), 10) else f"still says {state(3)}")
    return [f"a machine that serves nothing has stopped every member of the store: {said}"]


main(check)
