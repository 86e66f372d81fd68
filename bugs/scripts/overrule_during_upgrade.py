"""Right: caches follow an overrule at one member, also in the middle of an upgrade ("in any order", "also if nodes fail").

The members run 0.7.0 ($RELEASED_0_7) and the cache this one. Two members are lost, and the third is overruled.
CONTROL=1 runs this release everywhere.
"""

import os
import time

from etcdrig import *
from alone import TIDEMARK

OLD = TIDEMARK if os.environ.get("CONTROL") == "1" else Path(os.environ["RELEASED_0_7"]).resolve()


def check(rig):
    rig.stores = [BASE, BASE + 1, BASE + 2]
    members = ",".join(f"s{port}={url(port)}" for port in rig.stores)
    flags = lambda port: ("--data-dir", f"s{port}", "--name", f"s{port}", "--members", members, "--listen", f"127.0.0.1:{port}")
    stores = [launch(rig, port, OLD, "store", *flags(port)) for port in rig.stores]
    rig.cache(FULL)
    rig.put("/registry/pods/default/a", pod("a"))
    time.sleep(1)
    rig.kill(*stores[1:])
    time.sleep(3)
    rig.run("overrule", "--accept-data-loss", "--endpoints", url(BASE))
    rig.ready(BASE)
    if until(lambda: names(FULL, timeout=5) == ["a"], 30, 0.5):
        return []
    return [f"the store serves, but 30 s later the cache says: {get(FULL, '/readyz')[1].decode().strip()}"]


main(check)
