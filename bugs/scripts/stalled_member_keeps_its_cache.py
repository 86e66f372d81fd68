"""Right: a cache that "finds its member dead, silent or behind follows another member" (docs/guarantees.md), also one that it has learned of.

A cache has the address of one member of three, and a client renews a lease of 20 s through it. That member's file system (ext4 on a loop
device) is frozen for 25 s, while the other two take writes. The cache must serve again, and the lease must live.
Needs root, mkfs.ext4 and fsfreeze. CONTROL=1 pauses the member's whole process instead.
"""

import os
import signal
import subprocess
import time

from etcdrig import BASE, FULL, SIDE, TOOLS, Kv, get, launch, main, metric, need, until, url
from plain_settings import CONTROL

STALLED, LEADER, OTHER = PORTS = [BASE, BASE + 1, BASE + 2]


def sh(*argv):
    return subprocess.run([*map(str, argv)], check=True, capture_output=True, text=True).stdout.strip()


def observe(rig, disk):
    named = ",".join(f"s{port}={url(port)}" for port in PORTS)
    for port in PORTS:
        rig.spawn(port, "store", "--data-dir", disk / "data" if port == STALLED else f"s{port}", "--name", f"s{port}", "--members", named)
    for port in PORTS:
        rig.ready(port)
    ids, status = {Kv(it).call("Maintenance/Status")[1, 2]: it for it in PORTS}, Kv(LEADER).call("Maintenance/Status")
    if status[4] != status[1, 2]:
        Kv(ids[status[4]]).call("Maintenance/MoveLeader", f1=status[1, 2])
    need(until(lambda: metric(LEADER, "tidemark_raft_is_leader"), 10), "the leader did not move")
    kv = Kv(LEADER)
    member = rig.processes[0]
    rig.cache(FULL, "--etcd-listen", f"127.0.0.1:{SIDE}")
    lease = kv.call("Lease/LeaseGrant", f1=20)[2]
    kv.put("/held", "x", lease)
    launch(rig, "holder", TOOLS / "bin/etcdctl", "--endpoints", url(SIDE), "lease", "keep-alive", f"{lease:x}")
    time.sleep(2)
    member.send_signal(signal.SIGSTOP) if CONTROL else sh("fsfreeze", "-f", disk)
    for _ in range(25):
        kv.put("/other", "x")
        time.sleep(1)
    status, is_held = get(FULL, "/api/v1/pods")[0], kv.call("KV/Range", f1="/held")[4]
    return [f"after 25 s a list gets {status}"] * (status != 200) + ["the renewed lease has ended, with its key"] * (not is_held)


def check(rig):
    disk, image = rig.dir / "disk", rig.dir / "image"
    disk.mkdir()
    sh("truncate", "-s", "256M", image)
    sh("mkfs.ext4", "-q", image)
    loop = sh("losetup", "-f", "--show", image)
    try:
        sh("mount", loop, disk)
        return observe(rig, disk)
    finally:
        subprocess.run(["fsfreeze", "-u", disk], capture_output=True) if os.path.ismount(disk) else None
        rig.kill(*rig.processes)
        subprocess.run(["umount", disk], capture_output=True)
        sh("losetup", "-d", loop)


main(check)
