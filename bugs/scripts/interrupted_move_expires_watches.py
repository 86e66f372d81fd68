"""Right: a `collections move` that is interrupted before it has moved anything changes nothing, so watches resume after a restart.

The command prints nothing for 5 s, and the operator stops it. Later a second cache starts. CONTROL=1 leaves the command out.
"""

import json
import subprocess
import time

from alone import FULL, FULL2, STORE, TIDEMARK, get, main, need, pod, url
from etcdrig import Kv
from informer import listed
from writing import CONTROL

PODS = "/api/v1/pods"


def check(rig):
    rig.store()
    Kv(STORE).put_all([(f"{prefix}pods/default/a", pod("a")) for prefix in ("/registry/", "/blue/")])
    rig.cache(FULL)
    if not CONTROL:
        move = subprocess.Popen([TIDEMARK, "collections", "move", "--from", "/registry/", "--to", "/blue/", "--endpoints", url(STORE)])
        time.sleep(2)
        move.terminate()
        if move.wait() == 0:
            return []
    need(held := listed(FULL, PODS), "the list was refused")
    rig.put("/registry/pods/default/b", pod("b"))
    rig.cache(FULL2)
    get(FULL2, PODS)
    time.sleep(2)
    faults = []
    for name, port in [("running", FULL), ("new", FULL2)]:
        status, body = get(port, f"{PODS}?watch=true&timeoutSeconds=1&resourceVersion={held[1]}")
        if status != 200 or [json.loads(line)["type"] for line in body.splitlines()] != ["ADDED"]:
            faults.append(f"a resume at the {name} cache gives {status} {body[:400]!r}")
    return faults


main(check)
