"""Right: a cache whose only upstream has been overtaken by compaction serves again within 2 s of that one.

The upstream cache is paused while the store restarts, takes writes and is compacted. CONTROL=1 leaves the compaction out.
"""

import signal
import time

from etcdrig import *


def check(rig):
    store = rig.store()
    Kv(STORE).put("/registry/pods/d/first", pod("first"))
    upstream = rig.cache(FULL, "--etcd-listen", f"127.0.0.1:{SIDE}")
    rig.spawn(FULL2, "cache", "--upstream", url(SIDE)), rig.ready(FULL2)
    upstream.send_signal(signal.SIGSTOP)
    rig.kill(store), rig.store()
    for _ in range(5):
        last = Kv(STORE).put("/registry/pods/d/last", pod("last"))
    need(os.environ.get("CONTROL") == "1" or Kv(STORE).call("KV/Compact", f1=last), "the compaction failed")
    upstream.send_signal(signal.SIGCONT)

    def served(port):
        need(until(lambda: names(port) == ["first", "last"], 30), f"the cache at {port} does not recover")
        return time.monotonic()

    first = served(FULL)
    delay = served(FULL2) - first
    return [f"the chained cache served {delay:.1f} s after its upstream"] * (delay > 2)


main(check)
