"""Right: an edge whose member is behind follows another member (docs/guarantees.md), and changes member without disturbing its clients (docs/deployment.md, Edges).

Three edges follow three members, one each, and a node's pod changes by 400 KB a second. Then one member's link to the edges carries only 50 KB a
second on each connection. From 12 s after that, when its edge has left it, each edge must serve consistent lists for 35 s.
CONTROL=1 cuts that link altogether.
"""

import contextlib
import itertools
import os
import threading
import time

from etcdrig import BASE, STORE, Kv, get, main, need, pod, url
from switched_relay import Relay

CONTROL, OWN = os.environ.get("CONTROL") == "1", "/api/v1/pods?fieldSelector=spec.nodeName%3Dn1"


def write() -> None:
    kv = Kv(STORE)
    with contextlib.suppress(OSError):
        while True:
            kv.call("KV/Put", f1="/registry/pods/default/a", f2=pod("a", pad=20_000))
            time.sleep(0.05)


def check(rig):
    rig.three_stores()
    threading.Thread(target=write, daemon=True).start()
    links = [Relay(port + 50, port) for port in rig.stores]
    answers = {port: [] for port in range(BASE + 20, BASE + 23)}
    for port in answers:
        rig.spawn(port, "cache", "--edge", "--upstream", url(*(port + 50 for port in rig.stores)))
        rig.ready(port)
        need(get(port, OWN)[0] == 200, "a list failed before the fault")

    def read(port: int) -> None:
        while (at := time.monotonic() - began) < 47:
            answers[port].append((at, get(port, OWN)[0]))
            time.sleep(0.1)

    links[0].rate, began = 50e3, time.monotonic()
    if CONTROL:
        links[0].cut()
    readers = [threading.Thread(target=read, args=(port,)) for port in answers]
    for reader in readers:
        reader.start()
    for reader in readers:
        reader.join()
    faults = []
    for got in answers.values():
        relapses = [round(at) for (_, before), (at, status) in itertools.pairwise(got) if at > 12 and before == 200 != status]
        if relapses:
            refused = sum(status != 200 for at, status in got if at > 12)
            faults.append(
                f"an edge that had recovered began to refuse consistent lists again at {relapses} s, {refused} in all, with two quick members at hand"
            )
    return faults


main(check)
