"""Right: the promises hold during an upgrade, and a damaged pod fails only the requests that select it.

The members are upgraded and the cache ($RELEASED) is not yet. A pod of n1 was overwritten with JSON that has no spec, and then with
garbage. After a compaction the cache restarts, and n2 lists its pods. CONTROL=1 leaves the first overwrite out.
"""

import os

from damage import old_data
from etcdrig import *


def check(rig):
    with old_data(rig):
        kv = Kv(STORE)
        kv.put("/registry/pods/d/a", pod("a", "n1")), kv.put("/registry/pods/d/b", pod("b", "n2"))
        if os.environ.get("CONTROL") != "1":
            kv.put("/registry/pods/d/a", '{"metadata":{"name":"a"}}')
        kv.put("/registry/pods/d/a", "garbage")
    launch(rig, FULL, Path(os.environ["RELEASED"]).resolve(), "cache", "--upstream", url(STORE), "--listen", f"127.0.0.1:{FULL}")
    rig.ready(FULL)
    status, body = get(FULL, "/api/v1/pods?fieldSelector=spec.nodeName%3Dn2")
    return [] if status == 200 else [f"n2, which never had that pod, gets {status}: {json.loads(body)['message']}"]


main(check)
