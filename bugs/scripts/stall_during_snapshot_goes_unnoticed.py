"""Right: a member whose disk stalls "sends its clients to the others" (docs/storage.md), also if it needs a snapshot.

A follower is cut off until the others have trimmed their logs, and returns with a stalled disk. 8 s later, 24 `etcdctl put`
commands with all three addresses must succeed. Needs cc. CONTROL=1 writes too little for a snapshot.
"""

import os
import subprocess
import time

from etcdrig import SETTINGS, TOOLS, Kv, launch, main, metric, url
from plain_settings import CONTROL
from split_network import Network, real, spawn, state

MEMBERS, PUTS = [1, 2, 3], 24
STALLING_DISK = """
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
int fdatasync(int fd) {
    while (access(getenv("STALL"), F_OK) == 0) usleep(10000);
    return syscall(SYS_fdatasync, fd);
}
"""


def check(rig):
    subprocess.run(["cc", "-shared", "-fPIC", "-o", rig.dir / "stall.so", "-xc", "-"], input=STALLING_DISK, text=True, check=True)
    network = Network(MEMBERS)
    for n in MEMBERS:
        SETTINGS.update(LD_PRELOAD=str(rig.dir / "stall.so"), STALL=f"stall{n}", TIDEMARK_SNAPSHOT_LOG_BYTES="2MiB")
        spawn(rig, n, {m: m for m in MEMBERS})
    del SETTINGS["LD_PRELOAD"]
    for n in MEMBERS:
        rig.ready(real(n))
    ports = [real(n) for n in MEMBERS]
    stalled = next(n for n in MEMBERS if not metric(real(n), "tidemark_raft_is_leader"))
    kv = Kv(real(stalled % 3 + 1))
    network.split(stalled)
    for _ in range(200):
        kv.put("/other", os.urandom(100 if CONTROL else 100_000))
    time.sleep(3)
    (rig.dir / f"stall{stalled}").touch()
    network.split()
    time.sleep(8)
    orders = [ports[n % 3 :] + ports[: n % 3] for n in range(PUTS)]
    put = lambda n: launch(
        rig, f"put{n}", TOOLS / "bin/etcdctl", "--endpoints", url(*orders[n]), "--command-timeout=15s", "put", "/key", "x"
    )
    failed = sum(it.wait() != 0 for it in [put(n) for n in range(PUTS)])
    return [f"{failed} of {PUTS} puts failed; the member says {state(stalled)}"] * bool(failed)


main(check)
