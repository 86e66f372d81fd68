"""Right: a waiting member "says for whom it waits in its log, in `/readyz` and in `tidemark status`" (docs/storage.md: Starting).

Member 1 is overruled and dies. Later 2 is overruled, 3 joins it, and 1 is removed. Machine 1 boots again, stands down, and is left running.
After a power cut, 2 is back and waits for 3 alone. CONTROL=1: machine 1 stays off.
"""

import os
import time

from etcdrig import main, need, until
from split_network import Network, listed, put, real, spawn, state, tm


def check(rig):
    everyone = {n: n for n in (1, 2, 3)}
    Network(everyone)
    running = {n: spawn(rig, n, everyone) for n in everyone}
    [rig.ready(real(n)) for n in everyone]
    need(put(1, "first"), "no first write")
    for founder in (1, 2):
        rig.kill(*running.values())
        running[founder] = spawn(rig, founder, everyone)
        time.sleep(2)
        need(until(lambda n=founder: tm(n, "overrule", "--accept-data-loss"), 10, 1), "the overrule is refused")
    running[3] = spawn(rig, 3, everyone)
    rig.ready(real(3))
    need(until(lambda: tm(2, "member", "remove", "s1"), 10, 1) and put(2, "kept"), "no removal")
    os.environ.get("CONTROL") == "1" or spawn(rig, 1, everyone)
    time.sleep(3)
    print("1 says", state(1))
    rig.kill(running[2], running[3])
    spawn(rig, 2, everyone)
    time.sleep(6)
    said = state(2)
    print("2 says", said)
    spawn(rig, 3, everyone)
    need(until(lambda: "kept" in (listed(2) or []), 15), "the store does not serve once 3 is back")
    return [f"member 2 needed only s3, and said: {said}"] * ("s3" not in said)


main(check)
