"""Right: if a snapshot cannot be written, the member "tries again, while the log grows" (docs/storage.md).

Three members hold 100 MB, each on an ext4 of its own. Shortly before their first snapshot, other files leave 80 MB free on each.
A client writes up to 30 MB more, just while a snapshot is being written. No member may stop. Needs root and mkfs.ext4.
CONTROL=1 leaves room for the snapshot.
"""

import contextlib
import os
import shutil
import subprocess
import time

from alone import BROKEN
from etcdrig import STORE, Kv, main, need
from plain_settings import CONTROL

PORTS, MB = [STORE, STORE + 1, STORE + 2], 1 << 20


def is_far_along(disk):
    with contextlib.suppress(FileNotFoundError):
        return any(it.stat().st_size > 5 * shutil.disk_usage(disk).free * (not CONTROL) for it in disk.glob("tmp-snapshot-*"))
    return False


def observe(rig, disks):
    members = rig.three_stores("--snapshot-log-bytes", "100MiB")
    kv = Kv(STORE, 15)
    for n in range(90):
        kv.put(f"/large/{n}", os.urandom(MB))
    need(not any(any(disk.glob("*snapshot*")) for disk in disks), "a snapshot has come early")
    for disk in disks:
        with open(disk / "other", "wb") as other:
            os.posix_fallocate(other.fileno(), 0, shutil.disk_usage(disk).free - (170 if CONTROL else 80) * MB)
    puts, end = 0, time.monotonic() + 25
    with contextlib.suppress(*BROKEN):
        for n in range(90, 101):
            kv.call("KV/Put", f1=f"/large/{n}", f2=os.urandom(MB))
        while time.monotonic() < end:
            if puts < 750 and any(is_far_along(disk) for disk, it in zip(disks, members) if it.poll() is None):
                puts += 1
                kv.call("KV/Put", f1="/small", f2=os.urandom(40_000))
            time.sleep(0.001)
    time.sleep(2)
    logs = [(rig.dir / f"{port}.log").read_text() for port in PORTS]
    need(any("a snapshot" in log or "No space" in log for log in logs), "no snapshot was tried")
    print(f"{puts} puts of 40 KB")
    return [
        f"a member stopped with {shutil.disk_usage(disk).free // MB} MB free: {log.splitlines()[-1][-37:]}"
        for log, member, disk in zip(logs, members, disks)
        if member.poll() is not None
    ]


def check(rig):
    disks = [rig.dir / f"s{port}" for port in PORTS]
    with contextlib.ExitStack() as mounts:
        for disk in disks:
            disk.mkdir()
            image = disk.with_suffix(".image")
            subprocess.run(["truncate", "-s", "320M", image], check=True)
            subprocess.run(["mkfs.ext4", "-q", "-b4096", "-m0", image], check=True)
            subprocess.run(["mount", "-o", "loop", image, disk], check=True)
            mounts.callback(subprocess.run, ["umount", "--lazy", disk])
        return observe(rig, disks)


main(check)
