"""Right: the promises hold during an upgrade, and a damaged pod fails only the requests that select it.

The members are upgraded and the cache ($RELEASED) is not yet. A pod of n1 is overwritten with JSON that has no spec, and then with
garbage. After a compaction the cache restarts, and n2 lists its pods. CONTROL=1 leaves the first overwrite out.
Without $RELEASED it shows only the cause: the member gives the last good version in another form than the object, which is all that 0.4.0 reads.
"""

import os
import time

from etcdrig import *


def check(rig):
    rig.store()
    kv = Kv(STORE)
    kv.put("/registry/pods/d/a", pod("a", "n1")), kv.put("/registry/pods/d/b", pod("b", "n2"))
    if os.environ.get("CONTROL") != "1":
        kv.put("/registry/pods/d/a", '{"metadata":{"name":"a"}}')
    damaged = kv.put("/registry/pods/d/a", "garbage")
    kv.call("KV/Compact", f1=kv.put("/other", "")), time.sleep(4)
    if not os.environ.get("RELEASED"):
        note = kv.call("/tidemark.v1.Refill/Replaced", f1="/registry/pods/d/a", f2=damaged)[2]
        need(note, "the member kept no version")
        return [] if note.startswith(b"{") else [f"the kept version begins with {note[:12]}"]
    launch(rig, FULL, Path(os.environ["RELEASED"]).resolve(), "cache", "--upstream", url(STORE), "--listen", f"127.0.0.1:{FULL}")
    rig.ready(FULL)
    status, body = get(FULL, "/api/v1/pods?fieldSelector=spec.nodeName%3Dn2")
    return [] if status == 200 else [f"n2, which never had that pod, gets {status}: {json.loads(body)['message']}"]


main(check)
