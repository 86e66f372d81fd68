"""Right: a member that has stopped serving lets go of its clients, so that they move to another, also if its disk does not let it exit.

A follower's file system, on a loop device, is frozen. It then gets SIGTERM, and 10 s later another
member takes a write. Its open watch must bring that write or end, and a read must be answered or refused within 20 s.
Needs root, mkfs.ext4 and fsfreeze. CONTROL=1 sends no signal.
"""

import os
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from etcdrig import BASE, Kv, get, main, need, until, url

CONTROL = os.environ.get("CONTROL") == "1"
PORTS = [BASE, BASE + 1, BASE + 2]


def sh(*argv):
    return subprocess.run([*map(str, argv)], check=True, capture_output=True, text=True).stdout.strip()


def hangs(call):
    try:
        call()
    except OSError as error:
        return isinstance(error, TimeoutError)
    return False


def observe(rig, disk):
    members = ",".join(f"s{port}={url(port)}" for port in PORTS)
    homes = [disk / "data", "s1", "s2"]
    stalled, *_ = [
        rig.spawn(port, "store", "--data-dir", home, "--name", f"s{port}", "--members", members) for port, home in zip(PORTS, homes)
    ]
    for port in PORTS:
        rig.ready(port)
    status = lambda port: Kv(port).call("Maintenance/Status")
    Kv(BASE).call("Maintenance/MoveLeader", f1=status(PORTS[1])[1, 2])
    need(until(lambda: status(BASE)[4] not in (0, status(BASE)[1, 2]), 10), "it still leads")
    Kv(BASE).put("/early", "x")
    watch = Kv(BASE, 20)
    watch.watch("/watched/")
    sh("fsfreeze", "-f", disk)
    for _ in range(5):
        Kv(PORTS[1]).put("/other", "x")
    if not CONTROL:
        stalled.terminate()
    time.sleep(10)
    Kv(PORTS[1]).put("/watched/key", "x")

    within = lambda call: ThreadPoolExecutor().submit(hangs, call)
    waits = {
        "its open watch neither gets a later write nor ends": within(watch.receive),
        "a linearizable read is neither answered nor refused": within(lambda: Kv(BASE, 20).call("KV/Range", f1="/other")),
        "a serializable read is neither answered nor refused": within(lambda: Kv(BASE, 20).call("KV/Range", f1="/other", f7=1)),
    }
    until(lambda: all(it.done() for it in waits.values()), 20)
    print(f"its exit code is {stalled.poll()}, /livez gives {get(BASE, '/livez', 2)[0]} and /readyz {get(BASE, '/readyz', 2)[0]}")
    return [fault for fault, it in waits.items() if not it.done() or it.result()]


def check(rig):
    disk, image = rig.dir / "disk", rig.dir / "image"
    disk.mkdir()
    sh("truncate", "-s", "1G", image)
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
