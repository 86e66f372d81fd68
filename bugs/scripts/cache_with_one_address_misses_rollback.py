"""Right: a watch from a revision of a replaced history is refused, also by a cache that has the address of only one of etcd's three members.

A client lists `kept` and `lost`. All members are started from copies of their disks that lack `lost`, while no cache runs, and take writes until they
have passed the client's revision. The client's resume at a new cache must be refused, or end with what etcd has. CONTROL=1 gives caches all addresses.
"""

import os
import shutil

from etcdrig import ETCDS, FULL, Kv, etcd, main, names, need, pod, until
from plain_settings import CONTROL, listed, resumed

# Each cache is a new one, with no witness of the one before.
os.environ["TIDEMARK_STATELESS"] = "true"


def check(rig):
    def start_cache():
        rig.stores = ETCDS if CONTROL else ETCDS[:1]
        return rig.cache(FULL)

    put = lambda name: Kv(ETCDS[0]).put(f"/registry/pods/ns/{name}", pod(name))
    members = etcd(rig, 3)
    cache = start_cache()
    put("kept")
    rig.kill(*members)
    for port in ETCDS:
        shutil.copytree(rig.dir / f"e{port}", rig.dir / f"copy{port}", ignore=shutil.ignore_patterns("*.tmp"))
    members = etcd(rig, 3)
    put("lost")
    need(held := until(lambda: listed(FULL), 30), "the cache did not follow")
    rig.kill(cache, *members)
    for port in ETCDS:
        shutil.rmtree(rig.dir / f"e{port}")
        (rig.dir / f"copy{port}").rename(rig.dir / f"e{port}")
    etcd(rig, 3)
    for number in range(6):
        put(f"new{number}")
    start_cache()
    holds = resumed(FULL, held)
    return [f"with no error, the client holds {holds}, and etcd has {names(FULL)}"] * (holds not in (None, names(FULL)))


main(check)
