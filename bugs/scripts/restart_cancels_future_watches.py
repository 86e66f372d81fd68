"""Right: a watch from a future revision waits, as in etcd, if nothing was restored.

A cache is paused while etcd restarts and takes two writes. A client then watches from five revisions ahead, and ten puts follow.
With CONTROL=1 etcd does not restart.
"""

import os
import signal

from alone import FULL, get, main, need, pod, until
from etcdrig import ETCDS, SIDE, Kv, etcd, names

KEY = "/registry/pods/a/p"


def check(rig):
    (member,) = etcd(rig)
    Kv(ETCDS[0]).put(KEY, pod("p"))
    cache = rig.cache(FULL, "--etcd-listen", f"127.0.0.1:{SIDE}")
    need(until(lambda: Kv(ETCDS[0]).call("KV/Range", f1="tidemark_etcd_history").each(2), 20), "the cache wrote no note")
    cache.send_signal(signal.SIGSTOP)
    if os.environ.get("CONTROL") != "1":
        rig.kill(member)
        etcd(rig)
    kv = Kv(ETCDS[0])
    kv.put(KEY, pod("p")), kv.put(KEY, pod("p"))
    cache.send_signal(signal.SIGCONT)
    need(until(lambda: names(FULL) and get(FULL, "/readyz")[0] == 200, 60), "the cache did not come back")
    start, watcher = kv.put(KEY, pod("p")) + 5, Kv(SIDE, 10)
    need(watcher.watch("/registry/pods/", start), "the watch was not created")
    for _ in range(10):
        kv.put(KEY, pod("p"))
    return ["a watch from five revisions ahead is cancelled as compacted"] * (watcher.receive()[11, 2, 3] != start)


main(check)
