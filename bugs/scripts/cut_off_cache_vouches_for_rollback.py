"""Right: a watch from a revision of a replaced history is refused, also if some cache was cut off from etcd while that history was written.

One of two caches is cut off. A client lists `kept` and `lost` at the other, which then stops. etcd is started from a copy of its disk that lacks `lost`,
and passes the client's revision. The cut heals, and then the stopped cache starts. The client's resume there must be refused, or end with what etcd has.
CONTROL=1 leaves the cut in place.
"""

import shutil
import time

from etcdrig import BASE, ETCDS, FULL, FULL2, Kv, etcd, main, names, need, pod, until, url
from plain_settings import CONTROL, listed, resumed
from switched_relay import Relay

PORT = ETCDS[0]


def check(rig):
    put = lambda name: Kv(PORT).put(f"/registry/pods/ns/{name}", pod(name))
    [server] = etcd(rig)
    put("kept")
    cache, disk, copy, link = rig.cache(FULL), rig.dir / f"e{PORT}", rig.dir / "copy", Relay(BASE, PORT)
    rig.spawn(FULL2, "cache", "--upstream", url(BASE))
    rig.ready(FULL2)
    link.cut()
    rig.kill(server)
    shutil.copytree(disk, copy)
    [server] = etcd(rig)
    put("lost")
    need(held := until(lambda: listed(FULL), 30), "the cache did not follow")
    rig.kill(server, cache)
    shutil.rmtree(disk)
    copy.rename(disk)
    etcd(rig)
    for number in range(5):
        put(f"new{number}")
    if not CONTROL:
        link.heal()
        need(until(lambda: "new4" in (names(FULL2) or []), 30), "the cache that was cut off did not catch up")
        time.sleep(2)
    rig.cache(FULL)
    holds = resumed(FULL, held)
    return [f"with no error, the client holds {holds}, and etcd has {names(FULL)}"] * (holds not in (None, names(FULL)))


main(check)
