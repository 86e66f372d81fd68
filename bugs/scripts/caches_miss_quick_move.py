"""Right: a running cache learns new members by itself, even if all are replaced, unless it is frozen or cut off meanwhile.

A script moves a store as the manual says: add the new members, wait until `member list` shows them as voters, remove the old.
CONTROL=1 waits two seconds before the removals.
"""

import os
import time

from etcdrig import *

CONTROL = os.environ.get("CONTROL") == "1"


def move(rig, round):
    old, new = [BASE, BASE + 1, BASE + 2], [BASE + 15, BASE + 16, BASE + 17]
    flags = lambda port, all: (
        "--data-dir",
        f"{round}-{port}",
        "--name",
        f"s{port}",
        "--members",
        ",".join(f"s{it}={url(it)}" for it in all),
    )
    member = lambda *args: rig.run("member", *args, "--endpoints", url(*rig.stores))
    rig.stores = old
    [rig.spawn(port, "store", *flags(port, old)) for port in old]
    rig.cache(FULL)
    rig.put("/registry/pods/default/a", pod("a"))
    time.sleep(1 + round / 5)
    began = time.monotonic()
    for port in new:
        member("add", f"s{port}", url(port))
        rig.spawn(port, "store", *flags(port, old + new))
    need(until(lambda: member("list").count("voter") == 6, 20, 0.02), "they do not vote")
    time.sleep(2 * CONTROL)
    rig.stores = new
    for port in old:
        member("remove", f"s{port}")
    took = time.monotonic() - began
    rig.put("/registry/pods/default/b", pod("b"))
    time.sleep(3)
    if not until(lambda: names(FULL, timeout=5) == ["a", "b"], 25, 0.5):
        return f"the move took {took:.1f} s; half a minute later the cache says: {get(FULL, '/readyz')[1].decode().strip()}"
    rig.kill(*rig.processes)


def check(rig):
    for round in range(5):
        if fault := move(rig, round):
            return [f"round {round + 1}: {fault}"]
    return []


main(check)
