"""Right: once all members are upgraded, an emptied one of an earlier release is refused (CHANGELOG.md), and no confirmed write is lost.

Three members are upgraded from $RELEASED_0_6. After a power cut, one machine comes back from its old image, with an empty disk.
It may serve or be refused. It must not abort, nor stop a writer's revocations. With CONTROL=1 the others keep running.
"""

import os
import shutil

from alone import BASE, main, need, until
from callers import CONTROL, TASK_KIND, Callers, https

PORTS = [BASE, BASE + 1, BASE + 2]
*OTHERS, LAST = PORTS
os.environ["RELEASED"] = os.environ["RELEASED_0_6"]


def check(rig):
    def start(port, is_released):
        flags = ["--members", ",".join(f"s{it}={https(it)}" for it in PORTS), *callers.flags("store")]
        running[port] = rig.spawn(port, "store", "--data-dir", f"s{port}", "--name", f"s{port}", *flags, is_released=is_released)

    def is_ready(port):
        return callers.call("admin", "GET", "/readyz", port=port)[0] == 200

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
        running[port].terminate()
        running[port].wait(30)
        start(port, False)
        callers.ready(port)
    callers.apply(TASK_KIND + 'writers = ["scheduler"]\n')
    need(until(lambda: revoke()[0], 20), "the writer cannot revoke after the upgrade")
    need(callers.etcdctl("admin", BASE, "put", "kept", "yes")[0], "the put failed")

    rig.kill(*(running[port] for port in ([LAST] if CONTROL else PORTS)))
    shutil.rmtree(rig.dir / f"s{LAST}")
    for port in [] if CONTROL else OTHERS:
        start(port, False)
    start(LAST, True)
    faults = []
    if until(lambda: all(map(is_ready, OTHERS)), 20):
        until(lambda: running[LAST].poll() is not None, 10)
        if (running[LAST].poll() or 0) < 0:
            faults.append("the member of 0.6.0 was admitted, and aborted")
        if not until(lambda: revoke()[0], 5, 1):
            faults.append(f"the writer can no longer revoke its own lease: {revoke()[1]}")
    else:
        rig.kill(running[LAST])
        shutil.rmtree(rig.dir / f"s{LAST}")
        start(LAST, False)
        rig.run("member", "disk-lost", "--endpoints", https(LAST), *callers.flags("admin"))
    rig.kill(running[LAST])
    start(LAST, False)
    for port in PORTS:
        callers.ready(port)
        if callers.etcdctl("admin", port, "get", "kept", "--print-value-only")[1] != "yes":
            faults.append(f"the member at {port} has lost a confirmed write")
    return faults


main(check)
