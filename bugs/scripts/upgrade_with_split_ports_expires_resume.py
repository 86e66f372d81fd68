"""Right: where etcd serves only gRPC at its client address, only "an election that no cache sat through" makes clients relist.

A cache of 0.7.0 sits through an election, and is then upgraded. A client's resume from just before the upgrade must be served. CONTROL=1 leaves the metrics at the client address.
"""

import os
import time

from etcdrig import BASE, ETCDS, FULL, Kv, etcdctl, healthy, main, names, need, pod, spawn_etcd, url
from plain_settings import CONTROL, listed, resumed

os.environ["RELEASED"] = os.environ["RELEASED_0_7"]


def check(rig):
    put = lambda name: Kv(ETCDS[0]).put(f"/registry/pods/ns/{name}", pod(name))
    rig.stores, http = ETCDS, ETCDS if CONTROL else [BASE, BASE + 1, BASE + 2]
    [spawn_etcd(rig, port, ETCDS, *["--listen-client-http-urls", url(own)] * (not CONTROL)) for port, own in zip(ETCDS, http)]
    [healthy(port) for port in http]
    put("a")
    old = rig.spawn(FULL, "cache", "--upstream", url(*ETCDS), is_released=True)
    rig.ready(FULL)
    time.sleep(2)
    follower, _, leader = sorted(ETCDS, key=lambda port: (status := Kv(port).call("Maintenance/Status"))[4] == status[1, 2])
    successor = Kv(follower).call("Maintenance/Status")[1, 2] % 2**64
    need(etcdctl(leader, "move-leader", f"{successor:x}").returncode == 0, "no election")
    time.sleep(3)
    held = listed(FULL)
    put("b")
    rig.kill(old)
    rig.cache(FULL)
    return ["the upgraded cache expired a resume, though a cache had sat through the election"] * (resumed(FULL, held) != names(FULL))


main(check)
