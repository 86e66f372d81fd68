"""A cache refuses reads for its prefix only while objects lie elsewhere in the store (collections.md: A prefix that misses the objects).

A cache with an etcd port has a key and no object yet. A pod is written under a mistyped prefix, and deleted again.
CONTROL=1: the cache has no etcd port.
"""

from alone import *
from etcdrig import SIDE, Kv, names


def check(rig):
    rig.store()
    store = Kv(STORE)
    store.put("/registry/lock", "")
    rig.cache(FULL, *["--etcd-listen", f"127.0.0.1:{SIDE}"] * (os.environ.get("CONTROL") != "1"))
    need(names(FULL) == [], "the empty store is not served")
    store.put("/registy/pods/default/a", pod("a"))
    until(lambda: names(FULL, timeout=5) is None, 5)
    store.call("KV/DeleteRange", f1="/registy/pods/default/a")
    if until(lambda: names(FULL, timeout=5) == [], 20, 0.5):
        return []
    return [f"20 s after the only misplaced key was deleted, a list gives {get(FULL, '/api/v1/pods')}"]


main(check)
