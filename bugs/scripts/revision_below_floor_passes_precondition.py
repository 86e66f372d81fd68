"""Right: an update that names a `resourceVersion` never replaces a version that its writer has not seen.

A writer reads a config map. etcd is started from a copy of its disk that lacks that version, while no cache runs. Another writer's update is
confirmed, and gets the lost version's number. A new cache notices the restart, and calls that number too old. The first writer then sends its update
there. It must be refused. CONTROL=1 keeps the first cache running.
"""

import json
import shutil

from etcdrig import ETCDS, FULL, Kv, etcd, get, main, metric, need, until
from plain_settings import CONTROL, MAPS, call

PORT, KEY = ETCDS[0], "/registry/configmaps/default/plan"


def check(rig):
    [server] = etcd(rig)
    cache, disk, copy = rig.cache(FULL), rig.dir / f"e{PORT}", rig.dir / "copy"
    read = lambda: (answer := call("GET", f"{MAPS}/plan"))[0] == 200 and json.loads(answer[1])
    update = lambda seen, **data: call("PUT", f"{MAPS}/plan", seen | {"data": seen["data"] | data})
    need(call("POST", MAPS, {"metadata": {"name": "plan"}, "data": {"state": "unchanged"}})[0] == 201, "no first write")
    need(read(), "the cache did not see the first write")
    rig.kill(server)
    shutil.copytree(disk, copy)
    [server] = etcd(rig)
    for _ in range(10):
        Kv(PORT).put("/other", "v")
    need(update(until(read, 30), lost="1")[0] == 200, "no second write")
    held = read()
    lost = int(held["metadata"]["resourceVersion"])

    rig.kill(server, *([] if CONTROL else [cache]))
    shutil.rmtree(disk)
    copy.rename(disk)
    etcd(rig)
    need(not CONTROL or until(lambda: metric(FULL, "tidemark_cache_revisions_refused") and read(), 30), "the cache did not notice")
    kv = Kv(PORT)
    until(lambda: kv.put("/other", "v") >= lost - 1, 20)
    need(kv.put(KEY, kv.call("KV/Range", f1=KEY)[2, 5].replace(b"unchanged", b"confirmed")) == lost, "the revision was not reused")
    kv.put("/other", "v")
    if not CONTROL:
        rig.cache(FULL)
    need(until(read, 30)["data"] == {"state": "confirmed"}, "the cache lacks the confirmed write")
    print(f"  a watch from the lost version gets {get(FULL, f'{MAPS}?watch=1&timeoutSeconds=1&resourceVersion={lost}')[1][-170:]!r}")
    status = update(held, late="1")[0]
    now = read()["data"]
    return [f"the update from the lost version got {status}: the confirmed write is gone, and the data is {now}"] * (
        now["state"] != "confirmed"
    )


main(check)
