"""Right: "If all of etcd restarted while no cache ran, earlier revisions are too old" (docs/guarantees.md).

A client lists `kept` and five pods that will be lost. etcd is started from a copy of its disk that lacks those. A new cache starts, and then the
writers do, until etcd has passed the client's revision. The client's resume must be refused, or end with what etcd has.
CONTROL=1 starts the cache after the writers.
"""

import shutil

from etcdrig import ETCDS, FULL, Kv, etcd, main, names, need, pod, until
from plain_settings import CONTROL, listed, resumed

PORT = ETCDS[0]


def put(stem, count):
    for number in range(count):
        Kv(PORT).put(f"/registry/pods/ns/{stem}{number}", pod(f"{stem}{number}"))


def check(rig):
    [server] = etcd(rig)
    put("kept", 1)
    cache, disk, copy = rig.cache(FULL), rig.dir / f"e{PORT}", rig.dir / "copy"
    rig.kill(server)
    shutil.copytree(disk, copy)
    [server] = etcd(rig)
    put("lost", 5)
    need(held := until(lambda: listed(FULL), 30), "the cache did not follow")
    rig.kill(server, cache)
    shutil.rmtree(disk)
    copy.rename(disk)
    etcd(rig)
    put("new", 8 * CONTROL)
    rig.cache(FULL)
    put("new", 8)
    holds = resumed(FULL, held)
    return [f"with no error, the client holds {holds}, and etcd has {names(FULL)}"] * (holds not in (None, names(FULL)))


main(check)
