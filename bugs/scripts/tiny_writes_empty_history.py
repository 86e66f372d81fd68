"""Right: an event counts about 600 bytes more than the key and value that it replaced, so 2,500 writes of a few bytes cost no watcher its history.

Default settings. A plain etcd key under the cache's prefix holds 1 MB of JSON once, and is then used as a counter. A client that listed pods just before
resumes afterwards, and so does an etcd watcher at the store. CONTROL=1 makes the first value 1 MB of text.
"""

from alone import *
from etcdrig import Kv

CONTROL = os.environ.get("CONTROL") == "1"


def check(rig):
    rig.store(), rig.cache(FULL)
    kv = Kv(STORE)
    kv.put("/registry/pods/default/a", pod("a"))
    listed = int(json.loads(get(FULL, "/api/v1/pods")[1])["metadata"]["resourceVersion"])
    kv.put("/registry/pods/default/b", pod("b"))
    kv.put("/registry/app/state", "x" * CONTROL + json.dumps({"x": os.urandom(500_000).hex()}))
    for n in range(2500):
        kv.put("/registry/app/state", str(n))
    time.sleep(5)
    print(f"  the store counts {kv.call('Maintenance/Status')[3] >> 20} MiB")
    faults, watch = [], Kv(STORE, 5)
    watch.watch("/registry/pods/", listed + 1)
    if watch.receive()[5]:
        faults.append("the store has compacted a revision that is seconds old")
    for name, port in (("running", FULL), ("starting", FULL2)):
        if port == FULL2:
            rig.cache(FULL2)
        if b'"code":410' in get(port, f"/api/v1/pods?watch=1&timeoutSeconds=1&resourceVersion={listed}")[1]:
            faults.append(f"a {name} cache says too old")
    return faults


main(check)
