"""One stalled disk of three does not stop the store's writes: the member goes on serving, and once too much waits, a leader hands over.

All settings are the defaults. The leader's data directory is an ext4 file system on a loop device ($LOOP, or the first free one),
which is frozen while clients overwrite values that compress as Kubernetes objects do. Needs root, mkfs.ext4 and fsfreeze.
CONTROL=1 freezes the same disk under the same load while its member is a follower.
"""

import os
import subprocess
import threading
import time

from etcdrig import BASE, Kv, main, need, pb, until, url

CONTROL = os.environ.get("CONTROL") == "1"
PORTS = [BASE, BASE + 1, BASE + 2]
OUTAGE, MEGABYTES = 30, 2500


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
        rig.spawn(port, "store", "--data-dir", disk / "data" if port == BASE else f"s{port}", "--name", f"s{port}", "--members", members)
    for port in PORTS:
        rig.ready(port)
    lead(PORTS[1] if CONTROL else BASE)
    progress, stop = {"bytes": 0, "at": time.monotonic()}, threading.Event()

    def write(number):
        kv = Kv(PORTS[1 + number % 2])
        pod = lambda: os.urandom(200).hex() + '{"name":"app","image":"registry.example/app:1.2.3"},' * 90
        while not stop.is_set():
            puts = [pb(f2=pb(f1=f"/load/{number}/{it}", f2=pod())) for it in range(100)]
            if kv.call("KV/Txn", f2=puts):
                progress.update(bytes=progress["bytes"] + sum(map(len, puts)), at=time.monotonic())
                kv.call("KV/Compact", f1=kv.put("/tick", "x")) if number == 0 else None

    def quietly(number):
        try:
            write(number)
        except (OSError, AttributeError):
            pass

    sh("fsfreeze", "-f", disk)
    for number in range(4):
        threading.Thread(target=quietly, args=(number,), daemon=True).start()
    silence = lambda: time.monotonic() - progress["at"]
    need(until(lambda: silence() > OUTAGE or progress["bytes"] >> 20 > MEGABYTES, 140), "the load was too slow")
    stop.set()
    own, leader = identity(BASE)
    taken = [port for port in PORTS[1:] if Kv(port).call("KV/Put", f1="/small", f2="x")]
    print(
        f"{progress['bytes'] >> 20} MiB were written; the stalled member {'leads' if own == leader else 'follows'}; {len(taken)} of 2 healthy members take a small put"
    )
    if len(taken) == 2:
        return []
    quiet = silence()
    sh("fsfreeze", "-u", disk)
    print("after the thaw, a put", "succeeds" if until(lambda: Kv(PORTS[1]).call("KV/Put", f1="/small", f2="y"), 20) else "still fails")
    return [
        f"no member took a write for {quiet:.0f} s, and the member with the stalled disk {'still leads' if own == leader else 'follows'}"
    ]


def check(rig):
    disk, image = rig.dir / "disk", rig.dir / "image"
    disk.mkdir()
    sh("truncate", "-s", "1G", image)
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
