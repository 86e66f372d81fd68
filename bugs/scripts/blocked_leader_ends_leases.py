"""Right: time in which the store takes no renewal does not count against a lease whose holder keeps asking.

120 holders renew leases of 15 s every 5 s at all three members, and ask again at once after an error. The leader's file system, on a
loop device, is frozen under writes until the leader appends nothing more, and is thawed 18 s later. Needs root, mkfs.ext4 and fsfreeze.
CONTROL=1 thaws it after 2 s.
"""

import os
import subprocess
import threading
import time
from contextlib import suppress

from etcdrig import BASE, Kv, main, need, pb, until, url

CONTROL = os.environ.get("CONTROL") == "1"
PORTS, HOLDERS = [BASE, BASE + 1, BASE + 2], 120
BLOCKED = 2 if CONTROL else 18


def sh(*argv):
    return subprocess.run([*map(str, argv)], check=True, capture_output=True, text=True).stdout.strip()


def quietly(work):
    def run(*args):
        with suppress(OSError):
            work(*args)

    return run


def observe(rig, disk):
    members = ",".join(f"s{port}={url(port)}" for port in PORTS)
    for port in PORTS:
        home = disk / "data" if port == BASE else f"s{port}"
        rig.spawn(port, "store", "--data-dir", home, "--name", f"s{port}", "--members", members, "--snapshot-log-bytes", "16MiB")
    for port in PORTS:
        rig.ready(port)
    status = lambda port: Kv(port).call("Maintenance/Status")
    own = status(BASE)[1, 2]
    for port in PORTS[1:]:
        Kv(port).call("Maintenance/MoveLeader", f1=own)
    need(until(lambda: all(status(port)[4] == own for port in PORTS), 10), "the leader did not move")
    ended, written, stop = set(), [time.monotonic()], threading.Event()

    @quietly
    def hold(lease):
        kv = Kv(PORTS[lease % 3])
        kv.call("Lease/LeaseGrant", f1=15, f2=lease), kv.put(f"/held/{lease}", "x", lease)
        while True:
            if (answer := kv.call("Lease/LeaseKeepAlive", f1=lease)) and answer[3] <= 0:
                return ended.add(lease)
            time.sleep(5 if answer else 0.05)

    @quietly
    def write():
        kv = Kv(PORTS[1])
        while not stop.is_set() and kv.call(
            "KV/Txn", f2=[pb(f2=pb(f1=f"/load/{it}", f2=os.urandom(200).hex() + "pod," * 1200)) for it in range(100)]
        ):
            written[0] = time.monotonic()

    for lease in range(1, HOLDERS + 1):
        threading.Thread(target=hold, args=(lease,), daemon=True).start()
        time.sleep(5 / HOLDERS)
    sh("fsfreeze", "-f", disk)
    written[0] = time.monotonic()
    threading.Thread(target=write, daemon=True).start()
    is_blocked = until(lambda: time.monotonic() - written[0] > 1.5, 60)
    stop.set()
    time.sleep(BLOCKED - 1.5 if is_blocked else 0)
    sh("fsfreeze", "-u", disk)
    time.sleep(5)
    left = Kv(PORTS[1]).call("KV/Range", f1="/held/", f2="/held0", f9=1)[4]
    print(
        f"the leader was {'blocked' if is_blocked else 'never blocked'}; {left} of {HOLDERS} keys are left, and {len(ended)} holders were told that their lease is gone, {sum(it % 3 == 0 for it in ended)} of them by the leader"
    )
    return [f"{HOLDERS - left} of {HOLDERS} leases were revoked as the leader resumed, although their holders never stopped renewing"] * (
        left < HOLDERS
    )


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
