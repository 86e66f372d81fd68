"""Right: once `tidemark resolve --keep --discard` has succeeded, no member in its reach confirms a write in the discarded history. It may refuse.

In a rolling upgrade, members 2 and 3 are upgraded, and member 1 still runs 0.7.0 ($RELEASED_0_7). It is cut off and overruled, while the other two
confirm a write. The network heals, the two pause, and the operator runs the command that they print. CONTROL=1 upgrades member 1 first too.
"""

import os
import time

from etcdrig import main, need, until, url
from histories import advised
from operator_rig import CONTROL, tool
from split_network import Network, listed, put, real, spawn, state, tm

EVERYONE = {n: n for n in (1, 2, 3)}


def check(rig):
    net = Network(EVERYONE)
    running = {n: spawn(rig, n, EVERYONE, binary=os.environ["RELEASED_0_7"]) for n in EVERYONE}
    [rig.ready(real(n)) for n in EVERYONE]
    need(put(1, "first"), "no first write")
    for n in (3, 2, 1) if CONTROL else (3, 2):
        running[n].terminate(), running[n].wait()
        running[n] = spawn(rig, n, EVERYONE)
        [rig.ready(real(m)) for m in EVERYONE]

    net.split(1)
    need(until(lambda: tm(1, "overrule", "--accept-data-loss"), 15, 1), "the overrule is refused")
    need(until(lambda: put(2, "kept"), 10), "the majority does not serve")
    net.split()
    need(advice := until(lambda: advised(real(2)), 15), "member 2 does not pause")
    if tool(rig, "resolve", "--keep", advice[0], "--discard", advice[1], "--endpoints", url(*map(real, EVERYONE)))[0]:
        need(not CONTROL, "the choice is refused")
        return []
    time.sleep(10)
    print({n: state(n) for n in EVERYONE})
    at_kept, at_old = put(2, "at-2"), put(1, "at-1")
    if at_old and at_old[1, 1] % 2**64 == int(advice[1], 16):
        beside = f", while member 2 confirms writes too; they list {listed(1)} and {listed(2)}" if at_kept else ""
        return [f"10 s after `resolve` exited with 0, member 1 confirms a write in the discarded history{beside}"]
    return []


main(check)
