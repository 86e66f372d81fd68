"""A pod that is overwritten with {} fails its node's list, and does not look deleted (docs/collections.md, Values that cannot be read).

In front of etcd, a pod on n1 is overwritten so, and etcd is compacted. A cache that was running answers n1's list with a 500. One that
starts afterwards must too. CONTROL=1 leaves the compaction out.
"""

import os

from etcdrig import ETCDS, FULL, FULL2, Kv, etcd, get, main, names, need, pod

KEY, PODS = "/registry/pods/default/web", "/api/v1/pods?fieldSelector=spec.nodeName=n1"


def check(rig):
    etcd(rig)
    kv = Kv(ETCDS[0])
    kv.put(KEY, pod("web", "n1"))
    rig.cache(FULL)
    need(names(FULL, PODS) == ["web"], "the good pod was not listed")
    emptied = kv.put(KEY, "{}")
    need(get(FULL, PODS)[0] == 500, "the running cache takes {} for a pod")
    need(os.environ.get("CONTROL") == "1" or kv.call("KV/Compact", f1=emptied), "no compaction")
    rig.cache(FULL2)
    late = names(FULL2, PODS)
    return [f"n1's list is {late} at a cache that has just started, and {get(FULL, PODS)[0]} at one that was running"] * (late is not None)


main(check)
