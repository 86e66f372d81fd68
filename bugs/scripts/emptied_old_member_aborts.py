"""Right: a release runs beside the one before it (docs/runbook.md), and a member rejoins from an empty disk. One that cannot is refused.

Three members are upgraded from $RELEASED_0_6, and a writer revokes a lease. One machine is then set up again from its old image, with an empty
disk. That member may serve or be refused. It must not abort, nor stop the writer's revocations. CONTROL=1 starts it with this release.
"""

import os
import shutil
import time

from alone import BASE, main, need, until
from callers import CONTROL, TASK_KIND, Callers, https

PORTS = [BASE, BASE + 1, BASE + 2]
LAST = PORTS[-1]
os.environ["RELEASED"] = os.environ["RELEASED_0_6"]


def check(rig):
    def start(port, is_released):
        flags = ["--members", ",".join(f"s{it}={https(it)}" for it in PORTS), *callers.flags("store")]
        running[port] = rig.spawn(port, "store", "--data-dir", f"s{port}", "--name", f"s{port}", *flags, is_released=is_released)

    def stop(port):
        running[port].terminate()
        running[port].wait(30)

    def revoke():
        granted, said = callers.etcdctl("app", BASE, "lease", "grant", "600")
        need(granted, said)
        return callers.etcdctl("app", BASE, "lease", "revoke", said.split()[1])

    callers, running = Callers(rig, "--writer", "app"), {}
    for port in PORTS:
        start(port, True)
    for port in PORTS:
        callers.ready(port)
    for port in PORTS:
        stop(port)
        start(port, False)
        callers.ready(port)
    callers.apply(TASK_KIND + 'writers = ["scheduler"]\n')
    need(until(lambda: revoke()[0], 20), "the writer cannot revoke after the upgrade")

    stop(LAST)
    shutil.rmtree(rig.dir / f"s{LAST}")
    start(LAST, not CONTROL)
    until(lambda: running[LAST].poll() is not None or callers.call("admin", "GET", "/readyz", port=LAST)[0] == 200, 20)
    time.sleep(2)
    faults = []
    if (running[LAST].poll() or 0) < 0:
        print((rig.dir / f"{LAST}.log").read_text().partition("panicked")[2][:300])
        faults.append("the member of 0.6.0 was admitted, and aborted")
    if not until(lambda: revoke()[0], 5, 1):
        faults.append(f"the writer can no longer revoke its own lease: {revoke()[1]}")
    return faults


main(check)
