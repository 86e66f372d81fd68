"""A damaged value fails only the requests that select it or its last good version, also after a compaction (docs/collections.md).

A lease is to be overwritten with protobuf that names no kind, and is no valid lease. The store must refuse that, and keep the lease. After a compaction a cache starts, and a client selects
another lease by its label. CONTROL=1: the value names its kind.
"""

import os
import time

from etcdrig import *

NAMED = pb(f1="coordination.k8s.io/v1", f2="Lease") if os.environ.get("CONTROL") == "1" else b""


def check(rig):
    rig.store()
    kv = Kv(STORE)
    for name in "ab":
        kv.put(f"/registry/leases/d/{name}", json.dumps({"metadata": {"labels": {"app": name}}}))
    # Its holder is a number.
    is_taken = kv.call("KV/Put", f1="/registry/leases/d/a", f2=b"k8s\0" + pb(f1=NAMED, f2=pb(f2=pb(f1=7))))
    kv.call("KV/Compact", f1=kv.put("/other", "")), time.sleep(4)
    rig.cache(FULL)
    status, body = get(FULL, "/apis/coordination.k8s.io/v1/leases?labelSelector=app=b")
    if status != 200:
        return [f"a list of the other lease gets {status}: {json.loads(body)['message']}"]
    return ["the lease was overwritten"] * bool(is_taken or names(FULL, "/apis/coordination.k8s.io/v1/leases") != ["a", "b"])


main(check)
