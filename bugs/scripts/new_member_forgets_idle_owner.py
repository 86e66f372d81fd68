"""An edge resumes an idle node from any age, if its member has seen every write since then (H12).

A new store is written and compacted as soon as it is ready. An edge then starts, and a node whose pod has not changed resumes there.
Up to 20 stores are tried, since that has to happen within 100 ms. CONTROL=1 waits half a second before the first write.
"""

import shutil
import time

from alone import EDGE
from etcdrig import *


def resume_on_new_store(rig):
    store = rig.spawn(STORE, "store", "--data-dir", "store")
    need(until(lambda: get(STORE, "/readyz", 2)[0] == 200, 30, 0.001), "the store did not get ready")
    if os.environ.get("CONTROL") == "1":
        time.sleep(0.5)
    kv = Kv(STORE)
    kv.put("/registry/pods/a/mine", pod("mine"))
    held, _, last = (kv.put("/registry/x", "x") for _ in range(3))
    need(kv.call("KV/Compact", f1=last), "the compaction failed")
    edge = rig.cache(EDGE, "--edge")
    status, body = get(EDGE, f"/api/v1/pods?fieldSelector=spec.nodeName=n1&watch=1&timeoutSeconds=1&resourceVersion={held}")
    need(status == 200, f"the resume gave {status}")
    rig.kill(edge, store)
    shutil.rmtree(rig.dir / "store")
    rig.founder.expect_new_store()
    return body


def check(rig):
    for attempt in range(1, 21):
        if b'"ERROR"' in (body := resume_on_new_store(rig)):
            return [f"on store {attempt}, an idle node's resume fails: {json.loads(body)['object']['message']}"]
    return []


main(check)
