"""Right: "A `continue` token works on any cache, for as long as the store keeps its revision" (docs/http-api.md).

A client reads the first page of the namespaces, and asks for the second once that revision has left the cache's window,
which is set to 2 s. The store still has it. CONTROL=1 lists pods instead.
"""

import json
import time
from urllib.parse import quote

from etcdrig import FULL, STORE, Kv, get, main, need, pod
from plain_settings import CONTROL

PATH = f"/api/v1/{'pods' if CONTROL else 'namespaces'}?limit=2"


def check(rig):
    rig.store()
    rig.cache(FULL, "--window-age", "2s")
    kv = Kv(STORE)
    for name in "abcd":
        kv.put(f"/registry/pods/{name}/p", pod("p"))
    first = json.loads(get(FULL, PATH)[1])["metadata"]
    if not first.get("continue"):
        return []
    for _ in range(80):
        kv.put("/registry/pods/a/p", pod("p"))
        time.sleep(0.5)
    need(kv.call("KV/Range", f1="/registry/pods/a/p", f4=int(first["resourceVersion"])), "the store has compacted the revision")
    status, body = get(FULL, f"{PATH}&continue={quote(first['continue'])}")
    return [f"the second page got {status}: {json.loads(body)['message'][:90]}"] if status != 200 else []


main(check)
