"""Right: a member whose disk stalls "passes lease renewals on" (docs/storage.md).

A follower's disk has stalled for 10 s. `etcdctl lease keep-alive` then begins to renew a lease of 5 s there.
Its key must still exist 12 s later. Needs cc. CONTROL=1 leaves the stall out.
"""

import subprocess
import time

from etcdrig import SETTINGS, STORE, TOOLS, Kv, launch, main, metric, url
from plain_settings import CONTROL

PORTS = [STORE, STORE + 1, STORE + 2]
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
    members = ",".join(f"s{port}={url(port)}" for port in PORTS)
    for port in PORTS:
        SETTINGS.update(LD_PRELOAD=str(rig.dir / "stall.so"), STALL=f"stall{port}")
        rig.spawn(port, "store", "--data-dir", f"s{port}", "--name", f"s{port}", "--members", members)
    del SETTINGS["LD_PRELOAD"]
    for port in PORTS:
        rig.ready(port)
    stalled, _, leader = sorted(PORTS, key=lambda port: metric(port, "tidemark_raft_is_leader"))
    kv = Kv(leader)
    if not CONTROL:
        (rig.dir / f"stall{stalled}").touch()
    for _ in range(40):
        kv.put("/other", "x")
        time.sleep(0.25)
    lease = kv.call("Lease/LeaseGrant", f1=5)[2]
    kv.put("/held", "x", lease)
    print("a renewal without `hasleader` gets a TTL of", Kv(stalled).call("Lease/LeaseKeepAlive", f1=lease)[3])
    launch(rig, "renewer", TOOLS / "bin/etcdctl", "--endpoints", url(stalled), "lease", "keep-alive", f"{lease:x}")
    time.sleep(12)
    said = (rig.dir / "renewer.log").read_text().strip()[-80:]
    return [] if kv.call("KV/Range", f1="/held").each(2) else [f"the lease has ended, and etcdctl says {said!r}"]


main(check)
