"""Right: with one of five members down, another can be restarted (docs/storage.md, "Starting").

Two of five members are suspended for maintenance, as the runbook allows, and a third fails. The first two return, so that four of five run. One of the
others is then stopped cleanly and started again. The store must serve within 15 s. CONTROL=1 lets the third fail only after the two have returned.
"""

import time

from alone import BASE, get, main, until, url
from operator_rig import CONTROL, Members

A, B, C, D, E = PORTS = list(range(BASE, BASE + 5))


def serves(*ports: int) -> bool:
    return all(get(port, "/readyz", 2)[0] == 200 for port in ports)


def check(rig) -> list[str]:
    members = Members(rig, PORTS)
    members.start(*PORTS)
    members.ready()
    members.stop(D, E)
    members.ready(A, B, C)
    for port in D, E:
        rig.run("member", "suspend", f"s{port}", "--endpoints", url(A, B, C))
    if CONTROL:
        members.start(D, E)
        members.ready()
    members.kill(C)
    time.sleep(2)
    if not CONTROL:
        members.start(D, E)
    until(lambda: serves(A, B, D, E), 8, 0.2)
    members.ready(A, B)
    time.sleep(1)

    members.stop(A)
    members.start(A)
    if until(lambda: serves(A, B), 15, 0.2):
        return []
    for port in A, B, D, E:
        print(" ", port, get(port, "/readyz")[1].decode().strip()[:140])
    return ["four of five members run, and 15 s after a clean restart of one, the store does not serve"]


main(check)
