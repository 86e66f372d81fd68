"""Right: revisions are refused only "until you ... run `tidemark accept-restore`" (docs/guarantees.md), also after etcd was founded anew.

The operator has once run accept-restore on this etcd. One of two caches stops. etcd is founded anew at the same address, and the operator runs
accept-restore, as the manual says. All is well, until the stopped cache starts again: no cache may refuse revisions then.
CONTROL=1 leaves out the earlier acceptance.
"""

import shutil
import time

from etcdrig import ETCDS, FULL, FULL2, Kv, accept_restore, etcd, main, metric, names, need, pod, until, url
from plain_settings import CONTROL, listed, resumed

PORT = ETCDS[0]


def check(rig):
    put = lambda name: Kv(PORT).put(f"/registry/pods/ns/{name}", pod(name))
    [server] = etcd(rig)
    put("old")
    if not CONTROL:
        rig.run("accept-restore", "--etcd-servers", url(PORT))
    rig.cache(FULL)
    second = rig.cache(FULL2)
    need(names(FULL) == names(FULL2) == ["old"], "no first list")
    time.sleep(2)
    rig.kill(second, server)
    shutil.rmtree(rig.dir / f"e{PORT}")
    etcd(rig)
    put("new")
    accept_restore(rig, FULL)
    need(until(lambda: names(FULL) == ["new"], 30), "the cache does not follow the new etcd")
    time.sleep(2)
    need(resumed(FULL, listed(FULL)) == ["new"], "no watch is served after the acceptance")
    rig.cache(FULL2)
    time.sleep(8)
    refusing = [port for port in (FULL, FULL2) if metric(port, "tidemark_cache_revisions_refused") and not resumed(port, listed(port))]
    return [f"after the acceptance, a cache that came back made {len(refusing)} of 2 caches refuse a watch from a new list"] * bool(
        refusing
    )


main(check)
