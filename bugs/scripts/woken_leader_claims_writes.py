"""Right: a leader that wakes after an overrule joins it. If it has logged more than the overrule had, it first pauses until `tidemark resolve`.

A client holds a lease. The leader's machine hangs and a follower's dies, so the operator overrules the third member. The leader wakes. No client
has sent it anything, and it has no majority to confirm anything. CONTROL=1: there is no lease. There are up to six rounds, since it is a race.
"""

import os
import signal
import subprocess
import time

from alone import TIDEMARK
from etcdrig import BASE, Kv, get, launch, main, need, pod, until, url
from histories import advised, keep_other

CONTROL = os.environ.get("CONTROL") == "1"
PORTS = [BASE + 1, BASE + 2, BASE + 3]


def state(port):
    status, body = get(port, "/readyz", 2)
    return f"{status} {body.decode().strip()}"


def check(rig):
    members, processes = ",".join(f"s{p}={url(p)}" for p in PORTS), {}

    def start(p):
        flags = ["--listen", f"127.0.0.1:{p}", "--data-dir", f"s{p}", "--name", f"s{p}", "--members", members]
        processes[p] = launch(rig, p, TIDEMARK, "store", *flags)

    def leads(p):
        status = Kv(p).call("Maintenance/Status")
        return status[4] == status[1, 2]

    def overrule(p):
        return subprocess.run([TIDEMARK, "overrule", "--accept-data-loss", "--endpoints", url(p)], capture_output=True).returncode == 0

    [start(p) for p in PORTS], [rig.ready(p) for p in PORTS]
    need(CONTROL or Kv(PORTS[0]).call("Lease/LeaseGrant", f1=3600), "no lease")
    for round in range(6):
        time.sleep(1.13)
        leader = next(filter(leads, PORTS))
        dead, survivor = (p for p in PORTS if p != leader)
        processes[leader].send_signal(signal.SIGSTOP), rig.kill(processes[dead])
        need(until(lambda: overrule(survivor), 30, 0.5), "the overrule was refused")
        need(
            until(lambda: Kv(survivor).call("KV/Put", f1=f"/registry/pods/d/p{round}", f2=pod(f"p{round}")), 10),
            "no write in the new history",
        )
        processes[leader].send_signal(signal.SIGCONT), start(dead), rig.ready(dead)
        if until(lambda: state(leader).startswith("200") or advised(leader), 15) and advised(leader):
            keep_other(leader)
        if not until(lambda: state(leader).startswith("200"), 15):
            processes[leader].terminate(), processes[leader].wait(), start(leader)
            until(lambda: state(leader).startswith("200"), 5)
            return [f"in round {round + 1} the woken leader does not rejoin; after a restart it says: {state(leader)}"]
    return []


main(check)
