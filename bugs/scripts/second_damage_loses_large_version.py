"""Right: a damaged value fails no reader of other objects, also after a compaction (docs/collections.md).

A config map of 20 KB is to be overwritten twice with a few bytes of text. The store must refuse that, and keep it. After a compaction a cache starts, and a client selects
another config map by its label. CONTROL=1: the config map has 10 KB.
"""

import os
import time

from etcdrig import *

SIZE = 10_000 if os.environ.get("CONTROL") == "1" else 20_000


def check(rig):
    rig.store()
    kv = Kv(STORE)
    for name in "ab":
        kv.put(f"/registry/configmaps/d/{name}", json.dumps({"metadata": {"labels": {"app": name}}, "data": {"x": "x" * SIZE}}))
    taken = [kv.call("KV/Put", f1="/registry/configmaps/d/a", f2=text) for text in ("garbage", "more garbage")]
    kv.call("KV/Compact", f1=kv.put("/other", "")), time.sleep(4)
    rig.cache(FULL)
    status, body = get(FULL, "/api/v1/configmaps?labelSelector=app=b")
    need(status in (200, 500), f"the list gets {status}")
    if status != 200:
        return [f"a list of the other config map gets {status}: {json.loads(body)['message']}"]
    return ["the config map was overwritten"] * (any(taken) or names(FULL, "/api/v1/configmaps") != ["a", "b"])


main(check)
