"""Right: the store keeps the last good version beside a damaged value, through compaction, so that only its readers fail (docs/collections.md).

A config map of 20 KB is overwritten twice with a few bytes of text. After a compaction a cache starts, and a client selects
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
    kv.put("/registry/configmaps/d/a", "garbage"), kv.put("/registry/configmaps/d/a", "more garbage")
    kv.call("KV/Compact", f1=kv.put("/other", "")), time.sleep(4)
    rig.cache(FULL)
    status, body = get(FULL, "/api/v1/configmaps?labelSelector=app=b")
    need(status in (200, 500), f"the list gets {status}")
    return [] if status == 200 else [f"a list of the other config map gets {status}: {json.loads(body)['message']}"]


main(check)
