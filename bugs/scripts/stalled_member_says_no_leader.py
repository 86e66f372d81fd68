"""Right: a member whose disk stalls "sends its clients to the others" (docs/storage.md), also those that ask for a leader while there is one.

Thirty `etcdctl watch` commands have all three addresses. One follower's disk stalls for 6 s, while the leader takes writes. Each command
must get a later write. Needs cc. CONTROL=1 kills that follower instead.
"""

import subprocess
import time

from etcdrig import SETTINGS, TOOLS, Kv, launch, main, metric, need, until, url
from plain_settings import CONTROL
from split_network import Network, real, spawn

MEMBERS, WATCHERS = [1, 2, 3], 30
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
    Network(MEMBERS)
    for n in MEMBERS:
        SETTINGS.update(LD_PRELOAD=str(rig.dir / "stall.so"), STALL=f"stall{n}")
        spawn(rig, n, {m: m for m in MEMBERS})
    del SETTINGS["LD_PRELOAD"]
    for n in MEMBERS:
        rig.ready(real(n))
    ports = [real(n) for n in MEMBERS]
    for n in range(WATCHERS):
        launch(rig, f"watcher{n}", TOOLS / "bin/etcdctl", "--endpoints", url(*ports[n % 3 :], *ports[: n % 3]), "watch", "/key")
    stalled = next(n for n in MEMBERS if not metric(real(n), "tidemark_raft_is_leader"))
    kv = Kv(real(stalled % 3 + 1))

    def lacking(value):
        kv.call("KV/Put", f1="/key", f2=value)
        time.sleep(0.2)
        return sum(value not in (rig.dir / f"watcher{n}.log").read_text() for n in range(WATCHERS))

    need(until(lambda: not lacking("early"), 30), "the watches did not begin")
    rig.kill(rig.processes[stalled - 1]) if CONTROL else (rig.dir / f"stall{stalled}").touch()
    for _ in range(30):
        lacking("between")
    (rig.dir / f"stall{stalled}").unlink(missing_ok=True)
    until(lambda: not lacking("late"), 5)
    outputs = [(rig.dir / f"watcher{n}.log").read_text() for n in range(WATCHERS)]
    ended = [it.splitlines()[-2] for it in outputs if "late" not in it]
    return [f"{len(ended)} of {WATCHERS} watchers have ended: {set(ended)}"] * bool(ended)


main(check)
