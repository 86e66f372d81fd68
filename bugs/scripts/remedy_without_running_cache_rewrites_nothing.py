"""Right: after a restore without the bump, "take a new snapshot and restore it as above. A cache then writes every key again" (docs/operations-store.md).

A cache confirms a write, and is stopped. etcd is restored without the bump, and confirms another version at the same revision. The operator notices,
takes a new snapshot, restores it as documented, and starts the cache. A write "if unchanged" from the lost version must fail.
CONTROL=1 starts the cache before the new snapshot.
"""

import time

from etcdrig import ETCDS, FULL, SIDE, Kv, etcd, etcdctl, main, metric, need, pb, pod, until
from plain_settings import CONTROL, restore_etcd

PORT, ETCD_SIDE, KEY = ETCDS[0], f"--etcd-listen=127.0.0.1:{SIDE}", "/registry/app/plan"


def check(rig):
    def put_at(port, revision, text):
        while Kv(PORT).put("/other", "") < revision - 1:
            pass
        need(Kv(port).put(KEY, text) == revision, "another write came between")

    [server] = etcd(rig)
    Kv(PORT).put("/registry/pods/ns/kept", pod("kept"))
    cache = rig.cache(FULL, ETCD_SIDE)
    time.sleep(2)
    etcdctl(PORT, "snapshot", "save", rig.dir / "backup")
    put_at(SIDE, 20, "lost")
    time.sleep(2)
    rig.kill(server, cache)
    restore_etcd(rig, False)
    [server] = etcd(rig)
    put_at(PORT, 20, "confirmed")
    if CONTROL:
        cache = rig.cache(FULL, ETCD_SIDE)
        time.sleep(2)

    etcdctl(PORT, "snapshot", "save", rig.dir / "backup")
    rig.kill(server, cache)
    restore_etcd(rig, True)
    etcd(rig)
    rig.cache(FULL, ETCD_SIDE)
    time.sleep(3)
    need(until(lambda: not metric(FULL, "tidemark_cache_revisions_refused"), 30), "the cache still refuses revisions")
    Kv(SIDE).call("KV/Txn", f1=pb(f1=0, f2=2, f3=KEY, f6=20), f2=pb(f2=pb(f1=KEY, f2="lost, edited")))
    is_gone = Kv(PORT).call("KV/Range", f1=KEY)[2, 5] != b"confirmed"
    return ["a write if unchanged since the lost version replaced the confirmed one"] * is_gone


main(check)
