"""Right: a member whose disk stalls "sends its clients to the others" (docs/storage.md), also if it was cut off just before.

A follower is cut off for 5 s, and its disk stalls, as one on the network would. The network returns, and the disk does not. Twelve
`etcdctl lock` commands with all three addresses wait for a lock, each with a watch that does not ask for a leader. The lock is then
released, and each must get it within 20 s. Needs cc. CONTROL=1 only stalls the disk.
"""

import subprocess
import time

from etcdrig import SETTINGS, TOOLS, Kv, launch, main, metric, need, until, url
from plain_settings import CONTROL
from split_network import Network, real, spawn, state

MEMBERS, WAITERS = [1, 2, 3], 12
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
        SETTINGS.update(LD_PRELOAD=str(rig.dir / "stall.so"), STALL=f"stall{n}")
        spawn(rig, n, {m: m for m in MEMBERS})
    del SETTINGS["LD_PRELOAD"]
    for n in MEMBERS:
        rig.ready(real(n))
    ports = [real(n) for n in MEMBERS]
    stalled = next(n for n in MEMBERS if not metric(real(n), "tidemark_raft_is_leader"))
    kv = Kv(real(stalled % 3 + 1))
    kv.put("/lock/holder", "")
    orders = [ports[n % 3 :] + ports[: n % 3] for n in range(WAITERS)]
    lock = lambda n: launch(rig, f"waiter{n}", TOOLS / "bin/etcdctl", "--endpoints", url(*orders[n]), "lock", "--ttl=20", "/lock", "true")
    waiters = [lock(n) for n in range(WAITERS)]
    need(until(lambda: kv.call("KV/Range", f1="/lock/", f2="/lock0")[4] == WAITERS + 1, 20), "the waiters did not line up")
    time.sleep(1)
    if not CONTROL:
        network.split(stalled)
    time.sleep(0.2)
    (rig.dir / f"stall{stalled}").touch()
    time.sleep(5)
    network.split()
    need(until(lambda: kv.put("/other", "x") and "stalled" in state(stalled), 15), f"the member says {state(stalled)}")
    kv.call("KV/DeleteRange", f1="/lock/holder")
    stuck = lambda: sum(it.poll() is None for it in waiters)
    until(lambda: not stuck(), 20)
    return [f"20 s after the lock's release, {stuck()} of {WAITERS} waiters have neither the lock nor an error"] * bool(stuck())


main(check)
