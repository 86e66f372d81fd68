"""Right: an update with the resourceVersion of a lost version never replaces a confirmed write, at a cache that has seen both.

A user gets a config map at a cache. etcd is restored without the bump, and confirms another version at the same revision. The cache refuses revisions,
and the user's update. The operator moves to Tidemark's store with `tidemark import`, and the store takes over etcd's address. The user sends the same
update again, as `kubectl replace -f` does. Either the import refuses, or the update does. CONTROL=1 restores etcd with the bump.
"""

import json
import time

from etcdrig import ETCDS, FULL, Kv, etcd, etcdctl, get, main, metric, need, until, url
from plain_settings import CONTROL, MAPS, call, restore_etcd, tool

PORT, KEY = ETCDS[0], "/registry/configmaps/default/plan"


def check(rig):
    refuses = lambda: metric(FULL, "tidemark_cache_revisions_refused")
    plan = lambda: json.loads(get(FULL, MAPS + "/plan")[1])["data"]["plan"]

    def put_at(revision, text):
        while Kv(PORT).put("/other", "") < revision - 1:
            pass
        reached = Kv(PORT).put(KEY, json.dumps({"metadata": {"name": "plan", "uid": "u"}, "data": {"plan": text}}))
        need(reached == revision or CONTROL, "another write came between")

    [server] = etcd(rig)
    put_at(3, "first")
    rig.cache(FULL)
    time.sleep(2)
    etcdctl(PORT, "snapshot", "save", rig.dir / "backup")
    put_at(20, "lost")
    saved = json.loads(get(FULL, MAPS + "/plan")[1])
    saved["data"]["plan"] += ", edited"
    time.sleep(1)

    rig.kill(server)
    restore_etcd(rig, CONTROL)
    [server] = etcd(rig)
    need(CONTROL or until(refuses, 20), "the cache does not refuse revisions")
    time.sleep(2)
    put_at(20, "confirmed")
    need(call("PUT", MAPS + "/plan", saved)[0] in (409, 429), "the update was not refused in front of etcd")

    own = ["--data-dir", "store", "--name", "s", "--members", f"s={url(PORT)}"]
    if not tool(rig, "import", "--etcd-servers", url(PORT), *own):
        need(not CONTROL, "the import failed")
        return []
    rig.kill(server)
    rig.spawn(PORT, "store", *own)
    rig.ready(PORT)
    need(until(lambda: get(FULL, MAPS + "/plan")[0] == 200 and not refuses(), 40), "the cache does not follow the store")
    before, status, after = plan(), call("PUT", MAPS + "/plan", saved)[0], plan()
    print(f"  the update got {status}")
    return [f"after the import, the update from the lost version got {status}, and replaced {before!r} with {after!r}"] * (after != before)


main(check)
