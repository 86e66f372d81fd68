"""An edge answers a list of valid objects while the members still run 0.4.0 (a release runs with the one before it).

1,000 pods that never had a spec are each written 200 times. Nothing is damaged, and there is no fault. An edge is asked for them for 25 s.
CONTROL=1: the pods have a spec. PODS and VERSIONS set the sizes. $RELEASED is the binary of 0.4.0. Without it the member runs this build
behind HAProxy, which refuses the call Replaced. So this member does not say either whether such a pod replaced one with a node.
"""

import time

import alone
from alone import BASE, EDGE
from etcdrig import *

RELEASED, PROXY = os.environ.get("RELEASED"), BASE + 3
PODS, VERSIONS = int(os.environ.get("PODS", 1000)), int(os.environ.get("VERSIONS", 200))
SPEC = {"spec": {}} if os.environ.get("CONTROL") == "1" else {}


def start_old_member(rig):
    if RELEASED:
        new, alone.TIDEMARK = alone.TIDEMARK, Path(RELEASED).resolve()
        rig.store()
        alone.TIDEMARK = new
        return
    rig.store()
    (rig.dir / "haproxy.cfg").write_text(
        "global\n nbthread 1\n maxconn 100\ndefaults\n mode http\n timeout connect 1s\n timeout client 1h\n timeout server 1h\n"
        f"listen member\n bind 127.0.0.1:{PROXY} proto h2\n server one 127.0.0.1:{STORE} proto h2\n"
        " http-request set-path %[path]Unknown if { path_end /Replaced }\n"
    )
    launch(rig, PROXY, os.environ.get("HAPROXY", "haproxy"), "-db", "-f", "haproxy.cfg")
    rig.stores = [PROXY]


def check(rig):
    start_old_member(rig)
    kv = Kv(STORE)
    for version in range(VERSIONS):
        value = json.dumps({"metadata": {"labels": {"v": str(version)}}, **SPEC})
        kv.put_all([(f"/registry/pods/a/p{i}", value) for i in range(PODS)])
    rig.cache(EDGE, "--edge")
    # Otherwise a proxy that breaks every slice would pass for the bug.
    need(until(lambda: get(EDGE, "/api/v1/namespaces/a/configmaps")[0] == 200, 20), "the edge lists nothing at all")
    began, answers = time.monotonic(), []
    while time.monotonic() < began + 25:
        status, body = get(EDGE, "/api/v1/namespaces/a/pods")
        if status == 200:
            print(f"{len(json.loads(body)['items'])} pods after {time.monotonic() - began:.2f} s")
            return []
        answers.append(status)
    return [f"no list in {time.monotonic() - began:.0f} s: {answers}, the last with {body[-150:]}"]


main(check)
