"""Right: "a lease never ends early", and a late renewal "is sent again, by another connection and member" (docs/etcd-api.md).

One client renews 4,000 leases of 3 s once a second, on one stream to a follower, as etcd's clients do. Each sync of that follower then
takes 0.4 s for 12 s, while the other two are quick. Every lease must keep its key. Needs cc. CONTROL=1 slows the other follower's disk.
"""

import subprocess
import time

from etcdrig import BASE, SETTINGS, main, metric, url
from plain_settings import CONTROL
from renewer import Renewer

PORTS = [BASE, BASE + 1, BASE + 2]
SLOW_DISK = """
#include <stdlib.h>
#include <unistd.h>
int fdatasync(int fd) {
    return usleep(access(getenv("SLOW"), F_OK) == 0 ? 400000 : 200);
}
"""


def check(rig) -> list[str]:
    subprocess.run(["cc", "-shared", "-fPIC", "-o", rig.dir / "slow.so", "-xc", "-"], input=SLOW_DISK, text=True, check=True)
    named = ",".join(f"s{port}={url(port)}" for port in PORTS)
    for port in PORTS:
        SETTINGS.update(LD_PRELOAD=str(rig.dir / "slow.so"), SLOW=f"slow{port}")
        rig.spawn(port, "store", "--data-dir", f"s{port}", "--name", f"s{port}", "--members", named)
    for port in PORTS:
        rig.ready(port)
    own, other, leader = sorted(PORTS, key=lambda port: metric(port, "tidemark_raft_is_leader"))
    renewer = Renewer(own, leader)
    (rig.dir / f"slow{other if CONTROL else own}").touch()
    time.sleep(12)
    return renewer.faults()


main(check)
