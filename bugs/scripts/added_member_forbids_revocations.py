"""Right: once all members are upgraded, a writer may revoke a lease if it may write all of its keys (docs/security.md: Leases).

Three members have only ever run this release, and tasks name their writer. The operator adds a fourth, and has not started it yet. Another
writer then revokes its own lease, which holds one key outside any collection. That must succeed. CONTROL=1 adds no member.
"""

import time

from alone import BASE, main, need, until
from callers import CONTROL, TASK_KIND, Callers, https

PORTS = [BASE, BASE + 1, BASE + 2]


def check(rig):
    def start(ports):
        flags = ["--members", ",".join(f"s{port}={https(port)}" for port in PORTS), *callers.flags("store")]
        started = [rig.spawn(port, "store", "--data-dir", f"s{port}", "--name", f"s{port}", *flags) for port in ports]
        for port in ports:
            callers.ready(port)
        return started

    def revoke():
        granted, said = callers.etcdctl("app", BASE, "lease", "grant", "600")
        need(granted, said)
        lease = said.split()[1]
        need(callers.etcdctl("app", BASE, "put", "/locks/mine", "x", "--lease", lease)[0], "the writer cannot write")
        return callers.etcdctl("app", BASE, "lease", "revoke", lease)

    callers = Callers(rig, "--writer", "app")
    start(PORTS)
    time.sleep(2)
    callers.apply(TASK_KIND + 'writers = ["scheduler"]\n')
    need(until(lambda: revoke()[0], 10), "the writer cannot revoke with all members up")
    if not CONTROL:
        rig.run("member", "add", "s4", https(BASE + 3), "--endpoints", https(*PORTS), *callers.flags("admin"))
    time.sleep(2)
    return [] if until(lambda: revoke()[0], 15, 1) else [f"15 s after `member add`, a writer cannot revoke its own lease: {revoke()[1]}"]


main(check)
