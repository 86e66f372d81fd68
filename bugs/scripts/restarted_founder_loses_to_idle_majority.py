"""Right: a cut-off majority that has taken no write since an overrule joins it or stops (docs/storage.md: The overrule).

The leader is cut off, overruled, confirms a write and is restarted. The network heals. No client ever writes to the other two after the cut.
CONTROshown=1: no restart.
"""

import os
import time

from etcdrig import main, need, until
from split_network import Network, call, listed, put, real, spawn, state, tm


def check(rig):
    everyone = {n: n for n in (1, 2, 3)}
    net = Network(everyone)
    running = {n: spawn(rig, n, everyone) for n in everyone}
    [rig.ready(real(n)) for n in everyone]
    need(put(1, "first"), "no first write")
    time.sleep(1)
    f = next(n for n in everyone if (s := call(n, "Maintenance/Status"))[4] == s[1, 2])
    net.split(f)
    time.sleep(6)
    need(until(lambda: tm(f, "overrule", "--accept-data-loss"), 10, 1), "the overrule is refused")
    need(until(lambda: put(f, "after"), 10), "the overruled member does not serve")
    if not os.environ.get("CONTROL"):
        running[f].terminate()
        running[f].wait()
        spawn(rig, f, everyone)
        time.sleep(2)
    net.split()
    time.sleep(10)
    shown = {n: listed(n) for n in everyone}
    [print(n == f, state(n), shown[n]) for n in everyone]
    return ["two members serve the ended history, without a confirmed write"] * any(it and "after" not in it for it in shown.values())


main(check)
