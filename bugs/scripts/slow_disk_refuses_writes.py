"""Right: only "a follower with a sick processor or link refuses each write once" (docs/storage.md). With a slow disk, "its clients wait" (CHANGELOG.md).

A follower's syncs take 0.4 s, which is no stall. After 5 s a client sends it ten different puts. Needs cc. CONTROL=1 leaves the disk as it is.
"""

import subprocess
import time

from etcdrig import SETTINGS, Kv, get, main, metric
from plain_settings import CONTROL

SLOW_DISK = """
#include <stdio.h>
#include <sys/syscall.h>
#include <unistd.h>
int fdatasync(int fd) {
    char name[32];
    sprintf(name, "slow%d", getpid());
    if (access(name, F_OK) == 0) usleep(400000);
    return syscall(SYS_fdatasync, fd);
}
"""


def check(rig):
    subprocess.run(["cc", "-shared", "-fPIC", "-o", rig.dir / "slow.so", "-xc", "-"], input=SLOW_DISK, text=True, check=True)
    SETTINGS["LD_PRELOAD"] = str(rig.dir / "slow.so")
    members = dict(zip(rig.three_stores(), rig.stores))
    slow, _, leader = sorted(members, key=lambda it: metric(members[it], "tidemark_raft_is_leader"))
    if not CONTROL:
        (rig.dir / f"slow{slow.pid}").touch()
    for _ in range(50):
        Kv(members[leader]).put("/other", "x")
        time.sleep(0.1)
    refused = sum(not Kv(members[slow]).call("KV/Put", f1=f"/key/{number}") for number in range(10))
    return [f"it refused {refused} of 10 puts, and /readyz gives {get(members[slow], '/readyz')[0]}"] * bool(refused)


main(check)
