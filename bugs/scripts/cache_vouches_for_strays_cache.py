"""A cache behind two caches never mixes two histories (B2, H22; journal/trust.md: "Both ran at one time, in one cluster").

Each of the two names one etcd member. One member is started with --force-new-cluster, which keeps the cluster id, and its cache is
restarted. The other cache runs on, and so vouches for it. Later that one stops. CONTROL=1: it stops before it can vouch.
"""

import time
from etcdrig import *

OUTER = BASE + 10


def check(rig):
    members = etcd(rig, 3)
    Kv(ETCDS[0]).put("/registry/pods/a/both", pod("both"))

    def inner(port, side, member):
        rig.stores = [member]
        return rig.cache(port, "--etcd-listen", f"127.0.0.1:{side}")

    good, other = inner(FULL, SIDE, ETCDS[0]), inner(FULL2, SIDE2, ETCDS[2])
    rig.stores = [SIDE, SIDE2]
    rig.cache(OUTER)
    need(names(OUTER) == ["both"], "the outer cache does not follow")
    rig.kill(other, members[2])
    spawn_etcd(rig, ETCDS[2], ETCDS, "--force-new-cluster", "--listen-peer-urls", url(BASE + 18))
    healthy(ETCDS[2]), healthy(ETCDS[0])
    Kv(ETCDS[0]).put("/registry/pods/a/real", pod("real"))
    for name in ("stray1", "stray2"):
        Kv(ETCDS[2]).put(f"/registry/pods/a/{name}", pod(name))
    need(until(lambda: names(OUTER) == ["both", "real"], 15), "the outer cache does not follow")
    if os.environ.get("CONTROL") == "1":
        rig.kill(good)
    inner(FULL2, SIDE2, ETCDS[2])
    time.sleep(22)  # A cache asks all of its upstreams every 10 to 20 s.
    rig.kill(good)
    seen = until(lambda: names(OUTER, timeout=4), 6)
    if seen in (None, ["both", "real"]):
        return []
    return [f"a consistent list gives {seen}; the cluster has ['both', 'real'], and the stray {names(FULL2)}"]


main(check)
