"""Right: earlier revisions are too old only "if all of etcd restarted while no cache ran" (docs/guarantees.md).

Two caches stand in front of etcd. etcd and one of them crash and start again, as when their machine reboots. Nothing is lost, and the other cache runs
throughout. It must go on serving a resume from before the crash. That is tried up to six times. CONTROL=1 restarts only etcd.
"""

import time

from etcdrig import ETCDS, FULL, FULL2, Kv, etcd, main, names, need, pod, until, url
from plain_settings import CONTROL, listed, resumed


def check(rig):
    [server] = etcd(rig)
    rig.cache(FULL)
    beside = rig.cache(FULL2)
    for number in range(1, 7):
        need(held := listed(FULL), "no list")
        Kv(ETCDS[0]).put(f"/registry/pods/ns/p{number}", pod(f"p{number}"))
        need(f"p{number}" in names(FULL), "the cache did not follow")
        rig.kill(server, *([] if CONTROL else [beside]))
        time.sleep(1)
        if not CONTROL:
            beside = rig.spawn(FULL2, "cache", "--upstream", url(ETCDS[0]))
        [server] = etcd(rig)
        need(until(lambda: names(FULL) and names(FULL2), 30), "the caches did not come back")
        time.sleep(1.5)
        if resumed(FULL, held) is None:
            return [f"after restart {number}, which lost nothing, the cache that ran through it refuses a revision that its window holds"]
    return []


main(check)
