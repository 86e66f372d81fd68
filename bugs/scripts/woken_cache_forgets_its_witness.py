"""Right: a cache refuses a lost history's revisions if it saw one of its writes, and etcd still shows the evidence (docs/guarantees.md).

A cache confirms a write to `plan`, and is frozen. etcd starts from an older disk, confirms another version at the same revision, and compacts.
The cache wakes. A transaction that compares the lost revision must fail. CONTROL=1 kills and restarts the cache instead.
"""

import shutil
import signal
import time

from etcdrig import ETCDS, FULL, SIDE, Kv, etcd, main, metric, need, pb
from plain_settings import CONTROL

PORT, KEY, ETCD_SIDE = ETCDS[0], "/registry/app/plan", f"--etcd-listen=127.0.0.1:{SIDE}"


def check(rig):
    [server] = etcd(rig)
    cache, disk = rig.cache(FULL, ETCD_SIDE), rig.dir / f"e{PORT}"
    time.sleep(3)
    shutil.copytree(disk, rig.dir / "copy")
    held = Kv(SIDE).put(KEY, "lost")
    time.sleep(2)
    rig.kill(cache) if CONTROL else cache.send_signal(signal.SIGSTOP)
    rig.kill(server)
    shutil.rmtree(disk)
    (rig.dir / "copy").rename(disk)
    etcd(rig)
    kv = Kv(PORT)
    need(kv.put(KEY, "confirmed") == held, "the two versions have different revisions")
    kv.call("KV/Compact", f1=[kv.put("/registry/app/heartbeat", "up") for _ in range(5)][-1], f2=1)
    rig.cache(FULL, ETCD_SIDE) if CONTROL else cache.send_signal(signal.SIGCONT)
    rig.ready(FULL)
    time.sleep(4)
    Kv(SIDE).call("KV/Txn", f1=pb(f1=0, f2=2, f3=KEY, f6=held), f2=pb(f2=pb(f1=KEY, f2="late")))
    print("refuses revisions:", metric(FULL, "tidemark_cache_revisions_refused"))
    is_gone = kv.call("KV/Range", f1=KEY)[2, 5] != b"confirmed"
    return [f"a write if unchanged since the lost revision {held} replaced the confirmed version"] * is_gone


main(check)
