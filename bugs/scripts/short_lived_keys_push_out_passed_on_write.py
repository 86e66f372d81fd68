"""Right: "caches refuse a lost history's revisions once any cache that saw one of its writes under --prefix, or passed one on, has reached etcd again" (docs/guarantees.md).

A cache passes on a write to a key outside its --prefix. A client then puts and deletes four other keys through it, as with locks. etcd starts from a copy of its disk
that lacks all this, compacts nothing, and confirms another version at the same revision. At the restarted cache, a write "if unchanged" from the lost version must fail.
CONTROL=1 leaves the four keys out.
"""

import shutil
import time

from etcdrig import ETCDS, FULL, SIDE, Kv, etcd, main, need, pb, pod
from plain_settings import CONTROL

PORT, ETCD_SIDE, KEY = ETCDS[0], f"--etcd-listen=127.0.0.1:{SIDE}", "/app/plan"


def check(rig):
    def put_at(port, revision, text):
        while Kv(PORT).put("/other", "") < revision - 1:
            pass
        need(Kv(port).put(KEY, text) == revision, "another write came between")

    [server] = etcd(rig)
    Kv(PORT).put("/registry/pods/ns/kept", pod("kept"))
    cache = rig.cache(FULL, ETCD_SIDE)
    disk, copy = rig.dir / f"e{PORT}", rig.dir / "copy"
    time.sleep(2)
    shutil.copytree(disk, copy)  # A snapshot of a quiet volume.
    put_at(SIDE, 20, "lost")
    time.sleep(1)
    for number in range(0 if CONTROL else 4):
        Kv(SIDE).put(f"/app/locks/{number}", "held")
        Kv(SIDE).call("KV/DeleteRange", f1=f"/app/locks/{number}")
    time.sleep(2)
    rig.kill(server, cache)
    shutil.rmtree(disk)
    copy.rename(disk)
    etcd(rig)
    put_at(PORT, 20, "confirmed")
    for _ in range(20):
        Kv(PORT).put("/other", "")
    rig.cache(FULL, ETCD_SIDE)
    time.sleep(2)
    Kv(SIDE).call("KV/Txn", f1=pb(f1=0, f2=2, f3=KEY, f6=20), f2=pb(f2=pb(f1=KEY, f2="lost, edited")))
    is_gone = Kv(PORT).call("KV/Range", f1=KEY)[2, 5] != b"confirmed"
    return ["a write if unchanged since the lost version replaced the confirmed one"] * is_gone


main(check)
