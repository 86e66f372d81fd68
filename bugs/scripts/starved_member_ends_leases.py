"""Right: a lease's "time counts only while the store could take a renewal" (docs/etcd-api.md).

One client renews 4,000 leases of 3 s once a second, on one stream to a follower. For 12 s, that follower gets a seventieth of a core.
Every lease must keep its key. An argument gives it another niceness than 19. CONTROL=1 starves the other follower.
"""

import os
import sys
import time

from etcdrig import launch, main, metric
from plain_settings import CONTROL
from renewer import Renewer


def starve(rig, pid: int, niceness: int) -> None:
    core = max(os.sched_getaffinity(0))
    os.sched_setaffinity(launch(rig, "busy", "sh", "-c", "while :; do :; done").pid, {core})
    for thread in map(int, os.listdir(f"/proc/{pid}/task")):
        os.sched_setaffinity(thread, {core})
        os.setpriority(os.PRIO_PROCESS, thread, niceness)


def check(rig) -> list[str]:
    members = rig.three_stores()
    own, other, leader = sorted(rig.stores, key=lambda port: metric(port, "tidemark_raft_is_leader"))
    renewer = Renewer(own, leader)
    starve(rig, members[rig.stores.index(other if CONTROL else own)].pid, int(sys.argv[1]) if sys.argv[1:] else 19)
    time.sleep(12)
    return renewer.faults()


main(check)
