"""Right: a store with overrules in its past upgrades from 0.7.0 ($RELEASED_0_7) one member at a time with no pause, and loses no write.

Under 0.7.0, one overrule is given up by emptying its member, and a second one stands. After the upgrade the disk of the first returns.
Case `mixed`: member 1 is upgraded first, cut off and overruled, and the two of 0.7.0 confirm a write. They must keep it until `tidemark resolve`.
Without $RELEASED_0_7 all members are of this release.
"""

import os
import shutil
import sys
import time

from alone import TIDEMARK
from etcdrig import main, need, until
from histories import keep_own, pause_faults, set_aside
from split_network import Network, listed, put, real, spawn, state, tm

RELEASED = os.environ.get("RELEASED_0_7", TIDEMARK)
EVERYONE = {n: n for n in (1, 2, 3)}


def check(rig):
    net = Network(EVERYONE)
    running = {n: spawn(rig, n, EVERYONE, binary=RELEASED) for n in EVERYONE}
    [rig.ready(real(n)) for n in EVERYONE]
    need(put(1, "first"), "no first write")

    def upgrade(n):
        running[n].terminate(), running[n].wait()
        running[n] = spawn(rig, n, EVERYONE)

    def overrule(n):
        need(until(lambda: tm(n, "overrule", "--accept-data-loss"), 15, 1), "the overrule is refused")

    if sys.argv[1:] == ["mixed"]:
        upgrade(1), rig.ready(real(1))
    net.split(1), overrule(1)
    need(until(lambda: put(2, "kept"), 10), "the majority does not serve")
    if sys.argv[1:] == ["mixed"]:
        net.split(), time.sleep(5)
        if listed(2) or set_aside(rig):
            return [f"the members of 0.7.0 serve {listed(2)}, and have set aside {set_aside(rig)}"]
        upgrade(2), upgrade(3)
        if faults := pause_faults(rig, real(2), real(3)):
            return faults
        keep_own(real(2))
        return [] if until(lambda: listed(1) == ["first", "kept"], 15) else [f"member 1 says {state(1)}"]

    rig.kill(running[1])
    (rig.dir / "m1").rename(rig.dir / "m1-copy")
    net.split()
    running[1] = spawn(rig, 1, EVERYONE, binary=RELEASED)
    rig.ready(real(1)), time.sleep(1)
    rig.kill(running[1], running[3])
    overrule(2)
    running |= {n: spawn(rig, n, EVERYONE, binary=RELEASED) for n in (1, 3)}
    [rig.ready(real(n)) for n in EVERYONE]
    for n in EVERYONE:
        upgrade(n)
        if not until(lambda n=n: put(n, f"up-{n}") and all(map(listed, EVERYONE)), 15):
            return [f"after the upgrade of {n} the members say {[state(m) for m in EVERYONE]}"]
    confirmed, aside = listed(2), frozenset(set_aside(rig))
    need(confirmed == ["first", "kept", "up-1", "up-2", "up-3"], f"the store lists {confirmed}")
    rig.kill(running[1])
    shutil.rmtree(rig.dir / "m1")
    (rig.dir / "m1-copy").rename(rig.dir / "m1")
    spawn(rig, 1, EVERYONE)
    if faults := pause_faults(rig, *map(real, EVERYONE), aside_before=aside):
        return faults
    keep_own(real(2))
    return [] if until(lambda: listed(1) == confirmed, 15) else [f"member 1 says {state(1)}"]


main(check)
