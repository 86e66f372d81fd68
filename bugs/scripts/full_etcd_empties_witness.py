"""Right: "A cache remembers what it saw of etcd across its own restarts", and refuses a lost history "unless etcd has compacted the evidence".

Writes fill etcd to its quota, and the cache sees them all. The cache is restarted once, and a client reads `plan` there. etcd then starts from a copy of its
disk from before it filled up, and confirms a write to `plan` and some more. The cache starts again. The client's write "if unchanged" must fail.
CONTROL=1 leaves out the first restart.
"""

import shutil
import time

from etcdrig import ETCDS, FULL, SIDE, Kv, etcd, main, names, need, pb, pod, until
from plain_settings import CONTROL

PORT, KEY, ETCD_SIDE = ETCDS[0], "/registry/pods/ns/plan", f"--etcd-listen=127.0.0.1:{SIDE}"


def check(rig):
    [server] = etcd(rig, 1, "--quota-backend-bytes=4000000")
    Kv(PORT).put(KEY, pod("plan"))
    cache, disk, copy = rig.cache(FULL, ETCD_SIDE), rig.dir / f"e{PORT}", rig.dir / "copy"
    time.sleep(2)
    shutil.copytree(disk, copy)  # A snapshot of a quiet volume.
    while Kv(PORT).call("KV/Put", f1="/registry/pods/ns/lost", f2=pod("lost", pad=200_000)):
        time.sleep(0.05)
    need(until(lambda: names(FULL) == ["lost", "plan"], 30), "the cache did not follow")
    time.sleep(2)
    if not CONTROL:
        rig.kill(cache)
        cache = rig.cache(FULL, ETCD_SIDE)
    held = Kv(SIDE).call("KV/Range", f1=KEY).revision
    time.sleep(2)
    rig.kill(server, cache)
    shutil.rmtree(disk)
    copy.rename(disk)
    etcd(rig)
    confirmed = Kv(PORT).put(KEY, pod("plan", state="confirmed"))
    [Kv(PORT).put("/registry/pods/ns/new", pod("new")) for _ in range(held)]
    rig.cache(FULL, ETCD_SIDE)
    time.sleep(2)
    Kv(SIDE).call("KV/Txn", f1=pb(f1=2, f2=2, f3=KEY, f6=held + 1), f2=pb(f2=pb(f1=KEY, f2=pod("plan", state="late"))))
    is_gone = b"confirmed" not in Kv(PORT).call("KV/Range", f1=KEY)[2, 5]
    return [f"a write if unchanged since the lost revision {held} replaced the confirmed version {confirmed}"] * is_gone


main(check)
