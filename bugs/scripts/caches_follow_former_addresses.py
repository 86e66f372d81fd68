"""Right: a running cache that has followed its store to new machines stays with it, and lists every acknowledged pod.

All three members are moved by the manual ("You need not restart" the caches). The old machines' disks are then emptied, and their
services come up once more with their old flags, as after a reboot. Later the real members are restarted one at a time, as for an upgrade.
CONTROL=1 leaves the old machines off.
"""

import os
import shutil
import time

from etcdrig import *

CONTROL = os.environ.get("CONTROL") == "1"


def check(rig):
    old = rig.three_stores()
    former, moved = list(rig.stores), {}
    rig.cache(FULL)
    rig.put("/registry/pods/default/a", pod("a"))
    for i, port in enumerate(former):
        new = BASE + 15 + i
        flags = rig.run("member", "add", f"s{new}", url(new), "--endpoints", url(*rig.stores))
        moved[new] = rig.spawn(new, "store", "--data-dir", f"s{new}", *flags.splitlines()[-1].split())
        need(until(lambda: rig.run("member", "list", "--endpoints", url(*rig.stores)).count("voter") == 4, 20), "it does not vote")
        rig.stores = [*rig.stores[1:], new]
        rig.run("member", "remove", f"s{port}", "--endpoints", url(*rig.stores))
        need(old[i].wait(20) == 3, "the removed member did not exit with 3")
        time.sleep(2)
    rig.put("/registry/pods/default/b", pod("b"))
    need(until(lambda: names(FULL) == ["a", "b"], 20), "the cache did not follow the move")
    print("departed:", json.loads(get(FULL, "/tidemark/status")[1])["departed"])
    real = list(rig.stores)
    if not CONTROL:
        for port in former:
            shutil.rmtree(rig.dir / f"s{port}")
        rig.founder.expect_new_store()
        rig.three_stores()
    rig.stores = real
    members = ",".join(f"s{port}={url(port)}" for port in real)
    for port in real * 3:
        moved[port].terminate(), moved[port].wait()
        moved[port] = rig.spawn(port, "store", "--data-dir", f"s{port}", "--name", f"s{port}", "--members", members)
        rig.ready(port)
        for _ in range(10):
            rig.put("/registry/pods/default/b", pod("b"))
            if (listed := names(FULL)) not in (None, ["a", "b"]):
                return [f"a consistent list is a 200 with {listed}, while the store holds a and b"]
            time.sleep(0.5)
    return []


main(check)
