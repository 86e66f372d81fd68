"""Right: `accept-restore` ends the refusal of revisions, unless "all of etcd restarts between an acceptance and a cache's return" (docs/guarantees.md).

A cache is stopped. etcd is founded anew at the same addresses, and the operator runs `accept-restore`, as the manual says. etcd's leader changes,
and no member restarts. The cache starts, and must serve revisions. CONTROL=1 leaves the change of leader out.
"""

import shutil
import time

from etcdrig import ETCDS, FULL, Kv, etcd, etcdctl, main, metric, need, pod, url
from plain_settings import CONTROL


def check(rig):
    members = etcd(rig, 3)
    cache = rig.cache(FULL)
    Kv(ETCDS[0]).put("/registry/pods/d/old", pod("old"))
    time.sleep(2)
    rig.kill(cache, *members)
    for port in ETCDS:
        shutil.rmtree(rig.dir / f"e{port}")
    etcd(rig, 3)
    rig.run("accept-restore", "--etcd-servers", url(*ETCDS))
    if not CONTROL:
        statuses = {port: Kv(port).call("Maintenance/Status") for port in ETCDS}
        leader, follower, _ = sorted(ETCDS, key=lambda it: statuses[it][1, 2] != statuses[it][4])
        need(etcdctl(leader, "move-leader", f"{statuses[follower][1, 2] % 2**64:x}").returncode == 0, "the leader has not moved")
    rig.cache(FULL)
    time.sleep(4)
    return ["the cache refuses all revisions after the acceptance"] * bool(metric(FULL, "tidemark_cache_revisions_refused"))


main(check)
