"""An edge answers a list of valid objects, as it did before fe515cbe, while the members still run 0.4.0 (a release runs with the one before it).

1,000 pods that never had a spec are each written 50 times. Nothing is damaged, and there is no fault. An edge is asked for them for 45 s.
CONTROL=1: the pods have a spec. PODS and VERSIONS set the sizes. $RELEASED is the binary of 0.4.0. Without it the members run
this build, and the bug does not show.
"""

import time

import alone
from alone import EDGE
from etcdrig import *

RELEASED = Path(os.environ.get("RELEASED") or alone.TIDEMARK).resolve()
PODS, VERSIONS = int(os.environ.get("PODS", 1000)), int(os.environ.get("VERSIONS", 50))
SPEC = {"spec": {}} if os.environ.get("CONTROL") == "1" else {}


def check(rig):
    new, alone.TIDEMARK = alone.TIDEMARK, RELEASED
    rig.store()
    alone.TIDEMARK, kv = new, Kv(STORE)
    for version in range(VERSIONS):
        value = json.dumps({"metadata": {"labels": {"v": str(version)}}, **SPEC})
        kv.put_all([(f"/registry/pods/a/p{i}", value) for i in range(PODS)])
    rig.cache(EDGE, "--edge")
    began, answers = time.monotonic(), []
    while time.monotonic() < began + 44:
        status, body = get(EDGE, "/api/v1/namespaces/a/pods")
        if status == 200:
            print(f"{len(json.loads(body)['items'])} pods after {time.monotonic() - began:.2f} s")
            return []
        answers.append(status)
    return [f"no list in {time.monotonic() - began:.0f} s: {answers}, the last with {body[-150:]}"]


main(check)
