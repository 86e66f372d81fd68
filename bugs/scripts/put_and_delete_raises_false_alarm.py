"""Right: a power cut that loses nothing needs no operator.

One transaction puts a key and deletes it again, in two nested transactions, which etcd allows. Then etcd and the cache are killed and started from their own disks.
The cache must serve a watch from a new list. CONTROL=1 uses two revisions.
"""

import time

from etcdrig import ETCDS, FULL, Kv, etcd, main, names, need, pb, pod, until
from plain_settings import CONTROL, listed, resumed

PORT, KEY = ETCDS[0], "/registry/pods/ns/brief"


def check(rig):
    [server] = etcd(rig)
    Kv(PORT).put("/registry/pods/ns/kept", pod("kept"))
    cache = rig.cache(FULL)
    time.sleep(2)
    steps = [pb(f4=pb(f2=step)) for step in (pb(f2=pb(f1=KEY, f2=pod("brief"))), pb(f3=pb(f1=KEY)))]
    for some in steps if CONTROL else [steps]:
        need(Kv(PORT).call("KV/Txn", f2=some), "etcd refused the transaction")
    need(until(lambda: names(FULL) == ["kept"], 30), "the cache did not follow")
    time.sleep(2)
    rig.kill(server, cache)
    etcd(rig)
    rig.cache(FULL)
    time.sleep(2)
    return ["nothing was lost, and the cache refuses every watch until accept-restore"] * (not resumed(FULL, listed(FULL)))


main(check)
