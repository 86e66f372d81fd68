"""Right: a cache that "finds its member dead, silent or behind follows another member" (docs/guarantees.md), so one slow disk fails no read.

Six caches have all three addresses, and the store has plain keys but no object yet.
One follower's syncs then take 0.4 s, while the store takes writes and each cache gets consistent
lists. None may be refused. Needs cc. CONTROL=1 leaves the disk as it is.
"""

import os
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from etcdrig import FULL, SETTINGS, Kv, get, main, metric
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
CACHES = range(FULL, FULL + 6)


def repeat(call):
    answers, end = [], time.monotonic() + 20
    while (began := time.monotonic()) < end:
        answers.append((call(), time.monotonic() - began))
        time.sleep(0.1)
    return answers


def check(rig):
    subprocess.run(["cc", "-shared", "-fPIC", "-o", rig.dir / "slow.so", "-xc", "-"], input=SLOW_DISK, text=True, check=True)
    SETTINGS["LD_PRELOAD"] = str(rig.dir / "slow.so")
    members = dict(zip(rig.three_stores(), rig.stores))
    for port in CACHES:
        rig.cache(port)
    # The slow one is the follower that feeds the most caches.
    leader, _, slow = sorted(
        members, key=lambda it: (-metric(members[it], "tidemark_raft_is_leader"), len(os.listdir(f"/proc/{it.pid}/fd")))
    )
    kv = Kv(members[leader])
    if not CONTROL:
        (rig.dir / f"slow{slow.pid}").touch()
    with ThreadPoolExecutor(10) as pool:
        pool.submit(repeat, lambda: kv.put("/registry/other", "x"))
        lists = list(pool.map(lambda port: repeat(lambda: get(port, "/api/v1/pods")[0]), CACHES))
    faults = []
    for answers in lists:
        if refused := sum(status != 200 for status, _ in answers):
            faults.append(f"a cache refused {refused} of {len(answers)} lists")
    return faults


main(check)
