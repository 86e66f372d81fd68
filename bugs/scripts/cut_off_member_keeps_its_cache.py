"""Right: a cache that "finds its member dead, silent or behind follows another member" (docs/guarantees.md), also one that it has learned of.

A cache has the address of one member of three, and a client renews a lease of 20 s through it. That member is cut off from the other two
for 30 s, while the cache reaches all three. The cache must serve again, and the lease must live. CONTROL=1 kills the member instead.
"""

import time

from etcdrig import FULL, SIDE, TOOLS, Kv, get, launch, main, metric, url
from plain_settings import CONTROL
from split_network import Network, front, real, source, spawn

MEMBERS, CACHE = [1, 2, 3], 9


class MembersNetwork(Network):
    def is_cut(self, a, b):
        return a != CACHE and super().is_cut(a, b)


def check(rig):
    network = MembersNetwork(MEMBERS)
    processes = {n: spawn(rig, n, {m: m for m in MEMBERS}) for n in MEMBERS}
    for n in MEMBERS:
        rig.ready(real(n))
    own = next(n for n in MEMBERS if not metric(real(n), "tidemark_raft_is_leader"))
    rig.stores = [front(own)]
    rig.cache(FULL, "--etcd-listen", f"127.0.0.1:{SIDE}", "--source-address", source(CACHE))
    kv = Kv(real(own % 3 + 1))
    lease = kv.call("Lease/LeaseGrant", f1=20)[2]
    kv.put("/held", "x", lease)
    launch(rig, "holder", TOOLS / "bin/etcdctl", "--endpoints", url(SIDE), "lease", "keep-alive", f"{lease:x}")
    time.sleep(3)
    rig.kill(processes[own]) if CONTROL else network.split(own)
    for _ in range(30):
        kv.put("/other", "x")
        time.sleep(1)
    status, is_held = get(FULL, "/api/v1/pods")[0], kv.call("KV/Range", f1="/held")[4]
    return [f"after 30 s a list gets {status}"] * (status != 200) + ["the renewed lease has ended, with its key"] * (not is_held)


main(check)
