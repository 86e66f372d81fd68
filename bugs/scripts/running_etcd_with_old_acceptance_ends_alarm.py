"""Right: "caches refuse a lost history's revisions once any cache that saw one of its writes under --prefix has reached etcd again" (docs/guarantees.md).

A cache reaches etcd through one address, as with a DNS name or a balancer. `tidemark accept-restore` has run there once, which "is safe if etcd was never restored".
An older backup is restored on another machine, without the bump, and the address is moved there. The cache refuses revisions. A client gets a config map, and lists pods.
The operator moves the address back to the first etcd, which has kept running, and accepts nothing. The client's update and its resume must be refused.
The case `restart` restarts the cache, with its witness, at that moment. In the case `accepted`, the operator has accepted the restored etcd before the client reads.
CONTROL=1 leaves the early `accept-restore` out.
"""

import json
import subprocess
import sys
import time

from etcdrig import BASE, ETCDS, FULL, TOOLS, Kv, etcd, etcdctl, get, healthy, main, metric, names, need, pod, spawn_etcd, until, url
from plain_settings import CONTROL, MAPS, call, listed, resumed
from switched_relay import Relay

FIRST, SECOND, ADDRESS, KEY = ETCDS[0], ETCDS[1], BASE + 1, "/registry/configmaps/default/plan"
CASES = sys.argv[1:]


def check(rig):
    refuses = lambda: metric(FULL, "tidemark_cache_revisions_refused")
    plan = lambda: (it := get(FULL, MAPS + "/plan"))[0] == 200 and json.loads(it[1])

    def put_at(port, revision, text):
        while Kv(port).put("/other", "") < revision - 1:
            pass
        value = json.dumps({"metadata": {"name": "plan", "uid": "u"}, "data": {"plan": text}})
        need(Kv(port).put(KEY, value) == revision, "another write came between")
        Kv(port).put(f"/registry/pods/d/{text}", pod(text))

    def move_address(port):
        relay.cut()
        relay.to = port
        relay.heal()

    etcd(rig)
    relay, rig.stores = Relay(ADDRESS, FIRST), [ADDRESS]
    put_at(FIRST, 3, "first")
    cache = rig.cache(FULL)
    time.sleep(2)
    need(etcdctl(FIRST, "snapshot", "save", rig.dir / "backup").returncode == 0, "the backup failed")
    if not CONTROL:
        rig.run("accept-restore", "--etcd-servers", url(FIRST))
    time.sleep(3)
    own = ["--name", f"e{SECOND}", "--initial-cluster", f"e{SECOND}={url(SECOND + 3)}", "--initial-advertise-peer-urls", url(SECOND + 3)]
    argv = [TOOLS / "bin/etcdutl", "snapshot", "restore", "backup", "--data-dir", f"e{SECOND}", *own]
    need(subprocess.run(argv, cwd=rig.dir, capture_output=True, check=False).returncode == 0, "the restore failed")
    spawn_etcd(rig, SECOND, [SECOND])
    healthy(SECOND)
    put_at(FIRST, 40, "confirmed")
    time.sleep(1)

    move_address(SECOND)
    need(until(refuses, 30), "the cache has not noticed the restore")
    if "accepted" in CASES:
        rig.run("accept-restore", "--etcd-servers", url(SECOND))
        need(until(lambda: not refuses(), 20), "the cache has not heard of the acceptance")
    time.sleep(2)
    put_at(SECOND, 40, "lost")
    held = until(lambda: (it := listed(FULL)) and "lost" in it[0] and it, 30)
    saved = plan()
    need(held and saved["data"]["plan"] == "lost", "the cache does not serve the restored etcd")
    saved["data"]["plan"] += ", edited"
    time.sleep(1)

    if "restart" in CASES:
        rig.kill(cache)
    move_address(FIRST)
    if "restart" in CASES:
        rig.cache(FULL)
    need(until(lambda: names(FULL) == ["confirmed", "first"], 30), "the cache does not list")
    time.sleep(3)
    while Kv(FIRST).put("/registry/pods/d/later", pod("later")) < int(held[1]) + 3:
        pass
    holds, truth = resumed(FULL, held), names(FULL)
    status = call("PUT", MAPS + "/plan", saved)[0]
    print(f"refuses revisions: {refuses()}; the update got {status}")
    faults = [f"after a resume with no error the client holds {holds}, and etcd has {truth}"] * (holds not in (None, truth))
    return faults + [f"the update from the lost version replaced 'confirmed' with {plan()['data']['plan']!r}"] * (status == 200)


main(check)
