"""Once a restore of etcd has been accepted, a list gets all its pages, also through two caches.

etcd is restored with no flags and loses 2,000 revisions. A client then reads a first page on the etcd port of a chained cache, for keys
outside its prefix, and asks for the rest at that revision on the same connection, as kube-apiserver does. Until the acceptance
both caches must refuse it. CONTROL=1 leaves the restore out.
"""

import os
import shutil
import subprocess
import time

from etcdrig import ETCDS, FULL, FULL2, SIDE, SIDE2, TOOLS, Kv, accept_restore, end_of, etcd, etcdctl, main, names, need, pod, until, url

PORT, PODS = ETCDS[0], "/registry/pods/default/"


def restore(rig, member) -> None:
    rig.kill(member)
    shutil.rmtree(rig.dir / f"e{PORT}")
    flags = f"--name e{PORT} --data-dir e{PORT} --initial-cluster e{PORT}={url(PORT + 3)} --initial-advertise-peer-urls {url(PORT + 3)}"
    subprocess.run([TOOLS / "bin/etcdutl", "snapshot", "restore", "backup", *flags.split()], cwd=rig.dir, check=True, capture_output=True)
    etcd(rig)


def gets_second_page(port: int) -> bool:
    kv = Kv(port)
    first = kv.call("KV/Range", f1=PODS, f2=end_of(PODS), f3=1)
    need(first is not None, f"no first page at {port}")
    return kv.call("KV/Range", f1=first.each(2)[0][1] + b"\0", f2=end_of(PODS), f4=first.revision) is not None


def check(rig):
    [member] = etcd(rig, 1, "--unsafe-no-fsync")
    Kv(PORT).put_all([(PODS + name, pod(name)) for name in "abc"])
    need(etcdctl(PORT, "snapshot", "save", rig.dir / "backup").returncode == 0, "no backup")
    rig.cache(FULL, "--etcd-listen", f"127.0.0.1:{SIDE}")
    rig.stores = [SIDE]
    rig.cache(FULL2, "--etcd-listen", f"127.0.0.1:{SIDE2}", "--prefix", "/other/", "--allow-empty-prefix")
    kv = Kv(PORT)
    for _ in range(2000):
        kv.put(PODS + "lost", pod("lost"))
    need(until(lambda: "lost" in (names(FULL) or []), 30), "the cache did not follow")
    if not os.environ.get("CONTROL"):
        restore(rig, member)
    Kv(PORT).put(PODS + "new", pod("new"))
    need(until(lambda: "new" in (names(FULL) or []), 30), "the caches did not follow")
    time.sleep(4)
    faults = []
    if not os.environ.get("CONTROL"):
        faults += [f"{port} served a second page before the acceptance" for port in (SIDE, SIDE2) if gets_second_page(port)]
        accept_restore(rig, FULL, FULL2)
    for port, name in ((SIDE, "the full cache"), (SIDE2, "the chained cache")):
        served = 0
        for _ in range(10):
            Kv(PORT).put(PODS + "new", pod("new"))
            served += gets_second_page(port)
        print(f"  {name} served the second page of {served} of 10 new lists")
        faults += [f"{name} refused the second page of {10 - served} of 10 new lists"] * (served < 10)
    return faults


main(check)
