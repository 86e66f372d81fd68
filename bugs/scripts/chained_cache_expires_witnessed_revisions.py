"""Right: after a restart of all of etcd, only "revisions that a cache has not seen itself" may be too old (docs/guarantees.md).

A cache follows another, which follows etcd. etcd and the first cache crash and start again, with nothing lost. The second runs throughout. It must go on
serving a resume from a revision that it has seen, and take an update of a version that it has seen. CONTROL=1 lets it follow etcd directly.
"""

import json
import time

from etcdrig import ETCDS, FULL, FULL2, SIDE, Kv, etcd, main, names, need, pod, until, url
from plain_settings import CONTROL, MAPS, call, listed, resumed

PORT, ETCD_SIDE = ETCDS[0], f"--etcd-listen=127.0.0.1:{SIDE}"


def check(rig):
    put = lambda *pods: [Kv(PORT).put(f"/registry/pods/ns/{name}", pod(name)) for name in pods]
    [server] = etcd(rig)
    first = rig.cache(FULL, ETCD_SIDE)
    rig.spawn(FULL2, "cache", "--upstream", url(PORT if CONTROL else SIDE))
    rig.ready(FULL2)
    put("a", "b")
    status, plan = call("POST", MAPS, {"metadata": {"name": "plan"}}, FULL2)
    need(status == 201 and (held := listed(FULL2)), "no write or no list")
    put("c", "d")
    need("d" in names(FULL2), "the cache did not follow")
    rig.kill(server, first)
    etcd(rig)
    rig.cache(FULL, ETCD_SIDE)
    need(until(lambda: names(FULL2), 30), "the cache did not come back")
    time.sleep(1.5)
    faults = ["the cache that ran throughout refuses a revision that its window holds"] * (resumed(FULL2, held) is None)
    status = call("PUT", f"{MAPS}/plan", json.loads(plan) | {"data": {"a": "b"}}, FULL2)[0]
    return faults + [f"an update of a version that it has seen gets {status}"] * (status != 200)


main(check)
