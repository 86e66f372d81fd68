"""A read at a past revision equals etcd's snapshot there, and a key that was created comes as a creation.

In etcd, 80 MB of pods are deleted in one revision, and one pod is created again later. Then a cache starts whose window has no room for
the deletion, and is asked for the revisions after it. It may refuse them as too old. CONTROL=1 gives the window room.
With the argument `defaults` the cache has no --window-bytes, and 1,060 MiB are deleted. That takes about 6 GB of memory.
"""

import json
import os
import sys

from etcdrig import ETCDS, FULL, SIDE, Kv, etcd, get, main, need, pod

PODS, WEB = "/registry/pods/", "/registry/pods/default/web"


def keys_at(port, revision):
    answer = Kv(port).call("KV/Range", f1=PODS, f2="/registry/pods0", f4=revision, f8=1)
    return answer and [it[1].decode() for it in answer.each(2)]


def check(rig):
    etcd(rig)
    kv = Kv(ETCDS[0])
    has_defaults = "defaults" in sys.argv[1:]
    for n in range(1060 if has_defaults else 80):
        kv.put(f"{PODS}default/big{n}", pod(f"big{n}", "n2", 1 << 20))
    # The past is fetched a thousand revisions at a time, and this keeps those writes out of the last thousand.
    while has_defaults and kv.put("/registry/other", "0") <= 2000:
        pass
    kv.put(WEB, pod("web", "n1"))
    kv.call("KV/DeleteRange", f1=PODS, f2="/registry/pods0")
    empty = kv.put("/registry/other", "1")
    kv.put(WEB, pod("web", "n3"))
    kv.put("/registry/other", "2")
    need(keys_at(ETCDS[0], empty) == [], "etcd has pods after the deletion")
    window = ["--window-bytes", "4GiB"] if os.environ.get("CONTROL") else [] if has_defaults else ["--window-bytes", "32MiB"]
    rig.cache(FULL, "--etcd-listen", f"127.0.0.1:{SIDE}", *window)

    faults = []
    if keys := keys_at(SIDE, empty):
        faults.append(f"a Range at revision {empty}, where etcd has no pod, gives {keys}")
    status, body = get(FULL, f"/api/v1/pods?resourceVersion={empty}&resourceVersionMatch=Exact")
    if status == 200 and (items := json.loads(body)["items"]):
        faults.append(f"the exact HTTP list there has {[it['metadata']['name'] for it in items]}")
    for selector, right in (("", ["ADDED"]), ("&fieldSelector=spec.nodeName%3Dn1", [])):
        lines = get(FULL, f"/api/v1/pods?watch=1&timeoutSeconds=1&resourceVersion={empty}{selector}")[1].splitlines()
        if (kinds := [json.loads(line)["type"] for line in lines]) not in (right, ["ERROR"]):
            faults.append(f"the HTTP watch{selector} from there gives {kinds} for {right}")
    return faults


main(check)
