"""Right: `tidemark backup --history` with every member's address ends while a majority is healthy.

A follower's file system (ext4 on a loop device) is frozen while the leader takes writes. The command then runs up to 300 times, and each
gets 15 s for a store of one key. Needs root, mkfs.ext4 and fsfreeze. CONTROL=1 leaves the freeze out.
"""

import os
import subprocess
import threading
import time

from alone import TIDEMARK
from etcdrig import BASE, Kv, main, metric, need, until, url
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
    done = threading.Event()

    def write():
        while not done.wait(0.005):
            kv.call("KV/Put", f1="/key", f2="x")

    writer = threading.Thread(target=write)
    writer.start()
    if not CONTROL:
        sh("fsfreeze", "-f", disk)
    time.sleep(3)
    argv = [TIDEMARK, "backup", "copy", "--overwrite", "--history", f"{status[1, 1] % 2**64:x}", "--endpoints", url(*PORTS)]
    copies = 0
    try:
        while copies < 300:
            subprocess.run(argv, cwd=rig.dir, capture_output=True, timeout=15, check=True)
            copies += 1
        return []
    except subprocess.TimeoutExpired:
        return [f"after {copies} copies, the next had not ended in 15 s"]
    finally:
        done.set()
        writer.join()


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
