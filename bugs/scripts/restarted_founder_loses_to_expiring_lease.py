"""Right: a cut-off majority that hears of an overrule joins it, or "stops serving and keeps its data" (docs/storage.md: The overrule).

One of three members is cut off, is overruled, confirms a write, and is restarted (SIGTERM). No client writes to the other two, but a
lease expires there. The network heals. All clocks are right. CONTROL=1: the founder is not restarted.
With the argument `trim` there is no lease, and the leader compacts by --history-age. With `frozen` nothing is cut off: the
two are frozen from before the overrule, wake while the founder restarts, and take one client's write.
"""

import os
import signal
import sys
import time

from etcdrig import FULL, FULL2, main, names, need, until, url
from split_network import Network, call, listed, put, real, spawn, state, tm

CONTROL, FROZEN = os.environ.get("CONTROL") == "1", "frozen" in sys.argv


def check(rig):
    everyone = {n: n for n in (1, 2, 3)}
    if "trim" in sys.argv:
        os.environ["TIDEMARK_HISTORY_AGE"] = "12s"
    net = Network(everyone)
    running = {n: spawn(rig, n, everyone) for n in everyone}
    os.environ.pop("TIDEMARK_HISTORY_AGE", None)
    [rig.ready(real(n)) for n in everyone]
    rig.stores = [real(n) for n in everyone]
    need(put(1, "first") and put(1, "second") and put(1, "third"), "no first write")
    rig.cache(FULL)
    need(sys.argv[1:] or call(1, "Lease/LeaseGrant", f1=10), "no lease")
    time.sleep(1)
    f, a, b = sorted(everyone, key=lambda n: (s := call(n, "Maintenance/Status"))[4] == s[1, 2])
    [running[n].send_signal(signal.SIGSTOP) for n in (a, b)] if FROZEN else net.split(f)
    time.sleep(3)
    need(until(lambda: tm(f, "overrule", "--accept-data-loss"), 10, 1), "the overrule is refused")
    need(until(lambda: put(f, "after"), 10), "the overruled member does not serve")
    time.sleep(5)
    print("the running cache lists", names(FULL, timeout=5))
    if not CONTROL:
        running[f].terminate()
        running[f].wait()
    if FROZEN:
        [running[n].send_signal(signal.SIGCONT) for n in (a, b)]
        until(lambda: put(b, "retried"), 5)
    CONTROL or spawn(rig, f, everyone)
    time.sleep(7)
    net.split()
    time.sleep(10)
    shown = {n: listed(n) for n in everyone}
    [print("founder" if n == f else "other  ", state(n), shown[n]) for n in everyone]
    rig.spawn(FULL2, "cache", "--upstream", url(*rig.stores))
    time.sleep(2)
    print("the running cache lists", names(FULL, timeout=3), "and a new one", names(FULL2, timeout=3))
    print("a write at the majority is", "confirmed" if put(a, "later") else "refused")
    is_stale = any(it and "after" not in it for it in shown.values())
    return ["two members that have heard of the overrule serve the ended history, without a confirmed write"] * is_stale


main(check)
