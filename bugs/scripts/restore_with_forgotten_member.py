"""Right: after a restore, empty members copy the restored one. If one member was forgotten, emptying that one mends it.

The cluster was itself made by a restore (an import or an overrule does the same). It is restored again, but s3's directory is not moved
away. `status` shows the trouble, and the operator stops s3, empties it and starts it. Then all must serve. CONTROL=1 forgets nothing.
"""

import os
import shutil
import time

from alone import *

CONTROL = os.environ.get("CONTROL") == "1"


def check(rig):
    ports = {"s1": BASE, "s2": BASE + 1, "s3": BASE + 2}
    members = ",".join(f"{name}={url(port)}" for name, port in ports.items())
    flags = lambda name: ("--data-dir", name, "--name", name, "--members", members)
    running = {}
    all_ready = lambda: all(get(port, "/readyz", 2)[0] == 200 for port in ports.values())

    def start(*names):
        for name in names:
            running[name] = rig.spawn(ports[name], "store", *flags(name))

    def empty(*names):
        for name in names:
            rig.kill(running[name])
            shutil.rmtree(rig.dir / name)

    start(*ports)
    need(until(all_ready, 30), "no cluster")
    rig.put("/a", "1")
    rig.client("backup", "b")
    empty(*ports)
    rig.run("restore", "b", *flags("s1"))
    start(*ports)
    need(
        until(lambda: all_ready() and rig.run("member", "list", "--endpoints", url(BASE)).count("voter") == 3, 30),
        "the first restore failed",
    )

    rig.kill(*running.values())
    empty("s1", "s2", *["s3"] * CONTROL)
    rig.run("restore", "b", *flags("s1"))
    start("s1", "s3")
    time.sleep(1)
    start("s2")
    for name in ("s3", "s2", "s3", None):
        if until(all_ready, 8):
            return []
        print(*(f"{name}: {get(port, '/readyz')[1].decode().strip()[:150]}" for name, port in ports.items()), sep="\n")
        if name:
            print(f"-- emptying {name}")
            empty(name), start(name)
    return ["no member serves, although no old data is left and each of the others was emptied and started again in turn"]


main(check)
