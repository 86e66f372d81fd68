"""Right: a leader that wakes after an overrule joins it. If it has logged more than the overrule had, it first pauses until `tidemark resolve`.

The store has a lease. The leader hangs, a follower dies, and the third is overruled. The leader wakes while it cannot hear the others, and
the operator restarts it. No client calls it, and it has no majority. CONTROL=1 leaves the restart out.
"""

import os
import signal
import time

from etcdrig import Kv, get, main, need, until, url
from histories import advised, keep_other

CONTROL = os.environ.get("CONTROL") == "1"


def check(rig):
    processes = rig.three_stores()
    stores, members = dict(zip(rig.stores, processes)), ",".join(f"s{port}={url(port)}" for port in rig.stores)
    start = lambda port: rig.spawn(port, "store", "--data-dir", f"s{port}", "--name", f"s{port}", "--members", members)
    kv = Kv(rig.stores[0])
    kv.put("/a", "1", kv.call("Lease/LeaseGrant", f1=300)[2])
    time.sleep(0.5)
    leader = next(port for port in stores if (it := Kv(port).call("Maintenance/Status"))[4] == it[1, 2])
    dead, survivor = (port for port in stores if port != leader)
    stores[leader].send_signal(signal.SIGSTOP), rig.kill(stores[dead])
    time.sleep(4)
    rig.run("overrule", "--accept-data-loss", "--endpoints", url(survivor))
    Kv(survivor).put("/b", "2")
    # The pause stands for a network that the woken machine does not have yet.
    stores[survivor].send_signal(signal.SIGSTOP), stores[leader].send_signal(signal.SIGCONT)
    time.sleep(3)
    if not CONTROL:
        stores[leader].terminate(), stores[leader].wait(), start(leader)
    stores[survivor].send_signal(signal.SIGCONT)
    time.sleep(2)
    start(dead)
    need(until(lambda: get(dead, "/readyz", 2)[0] == 200, 20), "the dead follower did not join")
    if until(lambda: get(leader, "/readyz", 2)[0] == 200 or advised(leader), 10) and advised(leader):
        if get(survivor, "/readyz", 2)[0] != 200:
            return ["the former leader has stopped the new history"]
        keep_other(leader)
    if until(lambda: get(leader, "/readyz", 2)[0] == 200, 10):
        return []
    return [f"the former leader stays out: {get(leader, '/readyz')[1].decode().strip()}"]


main(check)
