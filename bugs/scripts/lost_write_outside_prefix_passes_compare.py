"""Right: a write "if unchanged" since a version that etcd has lost never replaces a confirmed write.

A cache passes on and confirms three writes to a key outside its --prefix. etcd starts from a copy of its disk that lacks them, and confirms other writes.
The cache starts again. A write "if unchanged" since the lost version must fail. CONTROL=1 puts the keys under the prefix.
NO_CACHE=1 starts no cache, and sends its calls to etcd.
"""

import os
import shutil
import time

from etcdrig import ETCDS, FULL, SIDE, Kv, etcd, main, pb, pod
from plain_settings import CONTROL

PORT, ETCD_SIDE = ETCDS[0], f"--etcd-listen=127.0.0.1:{SIDE}"
KEY = "/registry/app/plan" if CONTROL else "/app/plan"
NO_CACHE = os.environ.get("NO_CACHE") == "1"
FRONT = PORT if NO_CACHE else SIDE


def check(rig):
    [server] = etcd(rig)
    Kv(PORT).put("/registry/pods/ns/kept", pod("kept"))
    caches = [] if NO_CACHE else [rig.cache(FULL, ETCD_SIDE)]
    disk, copy = rig.dir / f"e{PORT}", rig.dir / "copy"
    time.sleep(2)
    shutil.copytree(disk, copy)  # A snapshot of a quiet volume.
    held = [Kv(FRONT).put(KEY, "lost") for _ in range(3)][-1]
    time.sleep(2)
    rig.kill(server, *caches)
    shutil.rmtree(disk)
    copy.rename(disk)
    etcd(rig)
    confirmed = Kv(PORT).put(KEY, "confirmed")
    [Kv(PORT).put(KEY + "-other", "v") for _ in range(5)]
    if not NO_CACHE:
        rig.cache(FULL, ETCD_SIDE)
    time.sleep(2)
    Kv(FRONT).call("KV/Txn", f1=pb(f1=2, f2=2, f3=KEY, f6=held + 1), f2=pb(f2=pb(f1=KEY, f2="late")))
    is_gone = Kv(PORT).call("KV/Range", f1=KEY)[2, 5] != b"confirmed"
    return [f"a write if unchanged since the lost revision {held} replaced the confirmed version {confirmed}"] * is_gone


main(check)
