"""Right: after a restart of all of etcd, no precondition matches a version that no cache has witnessed.

A client reads a key at revision R. etcd starts from an older copy of its disk, another write to the key is confirmed, and then a new cache finds the
restart. While etcd is still below R, the client writes "if unchanged since R", as Go's STM does: mod_revision < R + 1. That must not succeed.
CONTROL=1 loses nothing.
"""

import shutil

from etcdrig import ETCDS, FULL, SIDE, Kv, etcd, main, names, need, pb, pod, until
from plain_settings import CONTROL

PORT, KEY, ETCD_SIDE = ETCDS[0], "/registry/pods/ns/plan", f"--etcd-listen=127.0.0.1:{SIDE}"


def check(rig):
    advance = lambda count: [Kv(PORT).put("/other", "v") for _ in range(count)]
    [server] = etcd(rig)
    Kv(PORT).put(KEY, pod("plan"))
    cache, disk, copy = rig.cache(FULL, ETCD_SIDE), rig.dir / f"e{PORT}", rig.dir / "copy"
    rig.kill(server)
    shutil.copytree(disk, copy)
    [server] = etcd(rig)
    advance(20)
    need(until(lambda: names(FULL), 30), "the cache did not follow")
    held = Kv(SIDE).call("KV/Range", f1=KEY).revision
    rig.kill(server, cache)
    if not CONTROL:
        shutil.rmtree(disk)
        copy.rename(disk)
    etcd(rig)
    confirmed = Kv(PORT).put(KEY, pod("plan", state="confirmed"))
    advance(2)
    rig.cache(FULL, ETCD_SIDE)
    Kv(SIDE).call("KV/Txn", f1=pb(f1=2, f2=2, f3=KEY, f6=held + 1), f2=pb(f2=pb(f1=KEY, f2=pod("plan", state="late"))))
    is_gone = b"confirmed" not in Kv(PORT).call("KV/Range", f1=KEY)[2, 5]
    return [f"a write if unchanged since the lost revision {held} replaced the confirmed, unwitnessed version {confirmed}"] * is_gone


main(check)
