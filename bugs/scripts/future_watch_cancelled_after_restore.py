"""Right: "A watch that starts beyond the store's next revision waits for it, as in etcd", unless it starts over a million ahead (docs/etcd-api.md).

A cache follows a restore. From then on it cancels such a watch as compacted, even one that is two revisions ahead. CONTROL=1: no restore.
"""

import os
import shutil

from etcdrig import FULL, SIDE, STORE, Kv, main, names, need, pod, until, url

CONTROL = os.environ.get("CONTROL") == "1"


def check(rig):
    store = rig.store("--name", "s", "--members", f"s={url(STORE)}")
    rig.put("/registry/pods/d/a", pod("a"))
    rig.cache(FULL, "--etcd-listen", f"127.0.0.1:{SIDE}")
    if not CONTROL:
        rig.client("backup", "b")
        rig.kill(store), shutil.rmtree(rig.dir / "store")
        rig.run("restore", "b", "--data-dir", "store", "--name", "s", "--members", f"s={url(STORE)}")
        rig.store("--name", "s", "--members", f"s={url(STORE)}")
    rig.put("/registry/pods/d/b", pod("b"))
    need(until(lambda: names(FULL) == ["a", "b"], 30), "the cache does not serve")
    faults = []
    for port in (STORE, SIDE):
        start, kv = rig.put("/registry/pods/d/b", pod("b")) + 2, Kv(port, 5)
        answer = kv.watch("/registry/pods/", start)
        for _ in range(2):
            rig.put("/registry/pods/d/b", pod("b"))
        while answer[3] and not answer[4]:
            answer = kv.receive()
        if not answer.each(11):
            faults.append(f"at port {port} a watch from {start} was cancelled, with compact_revision {answer[5]}")
    return faults


main(check)
