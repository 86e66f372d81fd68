"""Right: `tidemark backup --history` copies a history (docs/operations-store.md), so that its writes outlive `resolve --discard`.

Five members run 0.6.0. Two are upgraded, and lose power. The other three confirm five writes, and lose power too. One of the two is
overruled, and three others return and pause. The copy of their history must hold the five writes, or the command must fail.
Needs $RELEASED_0_6. CONTROL=1 upgrades all five.
"""

import os
import time

from alone import BASE, FULL, TIDEMARK, main, need, until, url
from etcdrig import Kv, launch
from histories import advised
from operator_rig import CONTROL, Members, tool

KEYS = [f"/order/{n}" for n in range(5)]


def check(rig):
    members = Members(rig, list(range(BASE, BASE + 5)))
    a, b, *rest = members.ports
    programs = dict.fromkeys(members.ports, os.path.abspath(os.environ["RELEASED_0_6"]))

    def start(*ports):
        for port in ports:
            members.running[port] = launch(rig, port, programs[port], "store", *members.own(port), "--listen", f"127.0.0.1:{port}")

    start(*members.ports)
    members.ready()
    for port in members.ports if CONTROL else [a, b]:
        members.stop(port)
        programs[port] = TIDEMARK
        start(port)
        members.ready()
    members.kill(a)
    members.ready(b, *rest)
    Kv(b).put("/earlier", "confirmed")
    members.kill(b)
    members.ready(*rest)
    for key in [*KEYS, "/later"]:
        Kv(rest[0]).put(key, "confirmed")
    time.sleep(1)
    members.kill(*rest)

    start(a)
    need(until(lambda: tool(rig, "overrule", "--accept-data-loss", "--endpoints", url(a))[0] == 0, 20, 2), "no overrule")
    back = [b, *rest[:2]]
    start(*back)
    need(until(lambda: all(map(advised, back)), 30), "they did not pause")
    tool(rig, "resolve", "--endpoints", url(*members.ports))
    failed, said = tool(rig, "backup", "--history", advised(b)[0], "discarded.backup", "--endpoints", url(*members.ports))
    if failed:
        need(not CONTROL, "the copy failed")
        return []
    need(tool(rig, "restore", "discarded.backup", "--data-dir", "copy")[0] == 0, "the restore failed")
    rig.spawn(FULL, "store", "--data-dir", "copy")
    rig.ready(FULL)
    lacks = [key for key in KEYS if not Kv(FULL).call("KV/Range", f1=key)[4]]
    return [f"the copy lacks {lacks}, which two running members hold; the command said {said.strip()!r}"] if lacks else []


main(check)
