"""Right: "caches refuse a lost history's revisions as soon as one that saw any of it has reached etcd again, unless etcd has compacted the evidence".

A cache sees five pods made and three of them deleted, and a client reads `plan` there. etcd starts from a copy of its disk that lacks all that, and confirms
a write to `plan` and 31,000 others, which is ten seconds of a large cluster. Nothing is compacted. The cache starts again with its witness.
The client's write "if unchanged" must fail. CONTROL=1 makes 25,000 writes.
"""

import shutil
import time
from concurrent.futures import ThreadPoolExecutor

from etcdrig import ETCDS, FULL, SIDE, Kv, etcd, main, names, need, pb, pod, until
from plain_settings import CONTROL

PORT, KEY, ETCD_SIDE = ETCDS[0], "/registry/pods/ns/plan", f"--etcd-listen=127.0.0.1:{SIDE}"


def check(rig):
    def write(count):
        client = Kv(PORT)
        [client.put("/registry/pods/ns/busy", pod("busy")) for _ in range(count)]

    [server] = etcd(rig, 1, "--unsafe-no-fsync")
    Kv(PORT).put(KEY, pod("plan"))
    cache, disk, copy = rig.cache(FULL, ETCD_SIDE), rig.dir / f"e{PORT}", rig.dir / "copy"
    time.sleep(2)
    shutil.copytree(disk, copy)  # A snapshot of a quiet volume.
    for number in range(5):
        Kv(PORT).put(f"/registry/pods/ns/job{number}", pod(f"job{number}"))
    for number in range(3):
        Kv(PORT).call("KV/DeleteRange", f1=f"/registry/pods/ns/job{number}")
    need(until(lambda: names(FULL) == ["job3", "job4", "plan"], 30), "the cache did not follow")
    held = Kv(SIDE).call("KV/Range", f1=KEY).revision
    time.sleep(2)
    rig.kill(server, cache)
    shutil.rmtree(disk)
    copy.rename(disk)
    etcd(rig, 1, "--unsafe-no-fsync")
    confirmed = Kv(PORT).put(KEY, pod("plan", state="confirmed"))
    with ThreadPoolExecutor(4) as pool:
        list(pool.map(write, [(25_000 if CONTROL else 31_000) // 4] * 4))
    rig.cache(FULL, ETCD_SIDE)
    time.sleep(3)
    Kv(SIDE).call("KV/Txn", f1=pb(f1=2, f2=2, f3=KEY, f6=held + 1), f2=pb(f2=pb(f1=KEY, f2=pod("plan", state="late"))))
    is_gone = b"confirmed" not in Kv(PORT).call("KV/Range", f1=KEY)[2, 5]
    return [f"a write if unchanged since the lost revision {held} replaced the confirmed version {confirmed}"] * is_gone


main(check)
