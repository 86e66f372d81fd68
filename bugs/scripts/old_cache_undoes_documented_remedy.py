"""Right: after a restore without the bump, "take a new snapshot and restore it as above" ends the refusal, and no lost version passes (docs/operations-store.md).

A cache of this release and one of $RELEASED_0_8 run side by side, as during an upgrade. etcd is restored without the bump, and both refuse revisions.
The operator follows the manual. The refusal must end. If it does not, the operator runs `accept-restore`, as the manual says for keys that no cache rewrites.
An update from the lost version must then fail. CONTROL=1 runs two caches of this release.
"""

import json
import os
import time

from etcdrig import ETCDS, FULL, FULL2, Kv, etcd, etcdctl, get, main, metric, need, until, url
from plain_settings import CONTROL, MAPS, call, restore_etcd

PORT, KEY = ETCDS[0], "/registry/configmaps/default/plan"
os.environ["RELEASED"] = os.environ.get("RELEASED_0_8", "")


def check(rig):
    refusals = lambda: [get(it, "/readyz")[0] != 200 or bool(metric(it, "tidemark_cache_revisions_refused")) for it in (FULL, FULL2)]

    def put_at(revision, text):
        while Kv(PORT).put("/other", "") < revision - 1:
            pass
        value = json.dumps({"metadata": {"name": "plan", "uid": "u"}, "data": {"plan": text}})
        need(Kv(PORT).put(KEY, value) == revision, "another write came between")

    [server] = etcd(rig)
    Kv(PORT).put_all([(f"/other/{it}", "") for it in range(1000)])
    put_at(20, "first")
    rig.cache(FULL)
    rig.spawn(FULL2, "cache", "--upstream", url(PORT), is_released=not CONTROL)
    rig.ready(FULL2)
    time.sleep(2)
    etcdctl(PORT, "snapshot", "save", rig.dir / "backup")
    put_at(60, "lost")
    saved = json.loads(get(FULL, MAPS + "/plan")[1])
    saved["data"]["plan"] += ", edited"
    time.sleep(1)

    rig.kill(server)
    restore_etcd(rig, False)
    [server] = etcd(rig)
    need(until(lambda: all(refusals()), 20), "a cache does not refuse revisions")
    time.sleep(3)
    put_at(60, "confirmed")

    etcdctl(PORT, "snapshot", "save", rig.dir / "backup")
    rig.kill(server)
    restore_etcd(rig, True)
    etcd(rig)
    time.sleep(5)
    faults = []
    if not until(lambda: not any(refusals()), 15):
        faults.append(f"20 s after the documented restore, the new and the old cache refuse revisions: {refusals()}")
        print(Kv(PORT).call("KV/Range", f1="tidemark_etcd_history")[2, 5][:200])
        print(rig.run("accept-restore", "--etcd-servers", url(PORT)))
        need(until(lambda: not any(refusals()), 20), "the refusal outlasts the acceptance")
    status = call("PUT", MAPS + "/plan", saved)[0]
    return faults + ["the update from the lost version replaced the confirmed one"] * (status == 200)


main(check)
