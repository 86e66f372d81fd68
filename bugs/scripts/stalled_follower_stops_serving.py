"""A member whose disk stalls answers, or refuses at once. It lets no call time out, and a write that it refuses has no effect.

A follower's file system (ext4 on a loop device: $LOOP, or the first free one) is frozen, the leadership moves between the other two,
and they take 3 MiB of writes. Needs root, mkfs.ext4 and fsfreeze. CONTROL=1 leaves the leader where it is.
"""

import os
import subprocess
import time

from etcdrig import BASE, Kv, main, need, until, url

CONTROL = os.environ.get("CONTROL") == "1"
STALLED, FIRST, SECOND = PORTS = [BASE, BASE + 1, BASE + 2]


def sh(*argv):
    return subprocess.run([*map(str, argv)], check=True, capture_output=True, text=True).stdout.strip()


def identity(port):
    """Its own id, and its leader's."""
    status = Kv(port, 5).call("Maintenance/Status")
    return status[1, 2], status[4]


def lead(port):
    ids = {identity(it)[0]: it for it in PORTS}
    own, leader = identity(port)
    if own != leader:
        Kv(ids[leader]).call("Maintenance/MoveLeader", f1=own)
    need(until(lambda: all(identity(it)[1] == own for it in PORTS), 10), "the leader did not move")


def observe(rig, disk):
    members = ",".join(f"s{port}={url(port)}" for port in PORTS)
    for port in PORTS:
        rig.spawn(port, "store", "--data-dir", disk / "data" if port == STALLED else f"s{port}", "--name", f"s{port}", "--members", members)
    for port in PORTS:
        rig.ready(port)
    lead(FIRST)
    time.sleep(1)
    sh("fsfreeze", "-f", disk)
    lead(FIRST if CONTROL else SECOND)
    for number in range(30):
        newest = Kv(FIRST).put(f"/key/{number}", os.urandom(100 << 10))
    time.sleep(3)
    began = time.monotonic()
    reads = [Kv(STALLED).call("KV/Range", f1="/none") for _ in range(2)]
    behind = newest - Kv(STALLED).call("Maintenance/Status").revision
    put = Kv(STALLED).call("KV/Put", f1="/through-stalled", f2="x")
    applied = Kv(FIRST).call("KV/Range", f1="/through-stalled")[4]
    report = f"{sum(map(bool, reads))} of 2 reads answered, {behind} revisions behind, its put {'succeeded' if put else 'failed'} and was applied {applied} time"
    print("the stalled member:", report)
    return [] if time.monotonic() - began < 4 and bool(put) == bool(applied) else [f"with 3 MiB waiting: {report}"]


def check(rig):
    disk, image = rig.dir / "disk", rig.dir / "image"
    disk.mkdir()
    sh("truncate", "-s", "256M", image)
    sh("mkfs.ext4", "-q", image)
    loop = os.environ.get("LOOP") or sh("losetup", "-f")
    sh("losetup", loop, image)
    try:
        sh("mount", loop, disk)
        return observe(rig, disk)
    finally:
        subprocess.run(["fsfreeze", "-u", disk], capture_output=True) if os.path.ismount(disk) else None
        rig.kill(*rig.processes)
        subprocess.run(["umount", disk], capture_output=True)
        sh("losetup", "-d", loop)


main(check)
