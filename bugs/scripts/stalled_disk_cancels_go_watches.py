"""Right: a member whose disk stalls "sends its clients to the others" (docs/storage.md), so etcd's Go client with every member's address goes on.

Twelve `etcdctl lock` commands, each with all three addresses, wait for a held lock. Each does so with a watch that does not ask for a leader.
A follower's file system (ext4 on a loop device) is frozen for 6 s, while the leader takes writes. The lock is then released, and every
waiter must get it in turn. Needs root, mkfs.ext4 and fsfreeze. CONTROL=1 leaves the freeze out.
"""

import os
import subprocess
import time

from etcdrig import BASE, TOOLS, Kv, launch, main, metric, need, until, url
from plain_settings import CONTROL

STALLED, LEADER, OTHER = PORTS = [BASE, BASE + 1, BASE + 2]
WAITERS = 12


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
    kv.put("/lock/holder", "")
    orders = [PORTS[n % 3 :] + PORTS[: n % 3] for n in range(WAITERS)]
    lock = lambda n: launch(rig, f"waiter{n}", TOOLS / "bin/etcdctl", "--endpoints", url(*orders[n]), "lock", "/lock", "true")
    waiters = [lock(n) for n in range(WAITERS)]
    need(until(lambda: kv.call("KV/Range", f1="/lock/", f2="/lock0")[4] == WAITERS + 1, 20), "the waiters did not line up")
    time.sleep(1)
    if not CONTROL:
        sh("fsfreeze", "-f", disk)
    for _ in range(60):
        kv.put("/other", "x")
        time.sleep(0.1)
    if not CONTROL:
        sh("fsfreeze", "-u", disk)
    rig.ready(STALLED)
    kv.call("KV/DeleteRange", f1="/lock/holder")
    until(lambda: all(it.poll() is not None for it in waiters), 20)
    failed = [(rig.dir / f"waiter{n}.log").read_text().strip()[-60:] for n, it in enumerate(waiters) if it.poll() != 0]
    return [f"{len(failed)} of {WAITERS} waiters never got the lock: {set(failed)}"] * bool(failed)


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
