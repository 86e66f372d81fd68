"""A watch from the revision of a fresh list is served (H11).

A cache with --prefix /blue/ and no --tenant serves from etcd. The operator moves to a new etcd with `etcdctl make-mirror`, and restarts the cache there.
That etcd uses the old one's revisions again, so the cache must refuse them until `tidemark accept-restore`.
CONTROL=1: the copy of the key /blue/tidemark%collections is deleted in the new etcd.
"""

import time

from etcdrig import *
from informer import listed

PODS = "/api/v1/pods?fieldSelector=spec.nodeName=n1"


def check(rig):
    old, new = ETCDS[:2]
    for port in (old, new):
        spawn_etcd(rig, port, [port], "--unsafe-no-fsync")
        healthy(port)
    kv, rig.stores = Kv(old), [old]
    for _ in range(2000):
        kv.put("/blue/pods/a/one", pod("one"))
    cache = rig.cache(FULL, "--prefix", "/blue/")
    need(listed(FULL, PODS), "the first list was refused")
    rig.kill(cache)
    mirror = launch(rig, "mirror", TOOLS / "bin/etcdctl", "--endpoints", url(old), "make-mirror", url(new))
    need(until(lambda: b"one" in etcdctl(new, "get", "/blue/pods/a/one").stdout.encode(), 20), "nothing was mirrored")
    time.sleep(1)
    rig.kill(mirror)
    if os.environ.get("CONTROL") == "1":
        etcdctl(new, "del", "/blue/tidemark%collections")
    rig.stores = [new]
    rig.cache(FULL, "--prefix", "/blue/")
    accept_restore(rig, FULL)
    refused = []
    for _ in range(5):
        Kv(new).put("/blue/pods/a/one", pod("one"))
        body = get(FULL, f"{PODS}&watch=1&timeoutSeconds=1&resourceVersion={listed(FULL, PODS)[1]}")[1]
        refused += [json.loads(body)["object"]["message"]] if b'"ERROR"' in body else []
        time.sleep(2)
    print(etcdctl(new, "get", "/blue/tidemark%collections").stdout[:200])
    return [f"{len(refused)} of 5 watches from a fresh list fail: {refused[-1]}"] if refused else []


main(check)
