"""Right: while two of three members are healthy, a client with all three addresses can write (docs/storage.md).

A follower is cut off until the others have trimmed their logs, and returns with a disk that has no room for the snapshot. 15 s later,
24 `etcdctl put` commands with all three addresses must succeed. Needs cc. With CONTROL=1 the disk has room.
"""

import os
import subprocess
import time

from etcdrig import SETTINGS, TOOLS, Kv, launch, main, metric, need, url
from plain_settings import CONTROL
from split_network import Network, real, spawn, state

MEMBERS, PUTS = [1, 2, 3], 24
FULL_DISK = """
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
int fdatasync(int fd) {
    char link[40], path[4096] = {0};
    sprintf(link, "/proc/self/fd/%d", fd);
    if (access(getenv("FULL"), F_OK) == 0 && readlink(link, path, 4095) > 0 && strstr(strrchr(path, '/'), "snap")) {
        errno = ENOSPC;
        return -1;
    }
    return syscall(SYS_fdatasync, fd);
}
"""


def check(rig):
    subprocess.run(["cc", "-shared", "-fPIC", "-o", rig.dir / "full.so", "-xc", "-"], input=FULL_DISK, text=True, check=True)
    network = Network(MEMBERS)
    for n in MEMBERS:
        SETTINGS.update(LD_PRELOAD=str(rig.dir / "full.so"), FULL=f"full{n}", TIDEMARK_SNAPSHOT_LOG_BYTES="2MiB")
        spawn(rig, n, {m: m for m in MEMBERS})
    del SETTINGS["LD_PRELOAD"]
    ports = [real(n) for n in MEMBERS]
    for port in ports:
        rig.ready(port)
    full = next(n for n in MEMBERS if not metric(real(n), "tidemark_raft_is_leader"))
    kv = Kv(real(full % 3 + 1))
    network.split(full)
    for _ in range(200):
        kv.put("/other", os.urandom(100_000))
    time.sleep(3)
    if not CONTROL:
        (rig.dir / f"full{full}").touch()
    network.split()
    time.sleep(15)
    need(CONTROL or "could not fetch a snapshot" in (rig.dir / f"{real(full)}.log").read_text(), "no fetch has failed")
    orders = [ports[n % 3 :] + ports[: n % 3] for n in range(PUTS)]
    put = lambda n: launch(
        rig, f"put{n}", TOOLS / "bin/etcdctl", "--endpoints", url(*orders[n]), "--command-timeout=15s", "put", f"/key/{n}", "x"
    )
    failed = sum(it.wait() != 0 for it in [put(n) for n in range(PUTS)])
    applied = kv.call("KV/Range", f1="/key/", f2="/key0")[4]
    return [f"{failed} of {PUTS} puts failed, and {applied} were applied; the member says {state(full)}"] * bool(failed)


main(check)
