"""Right: after a restore, every revision of the replaced history is "too old". `--revision` need only be above any that
was ever issued.

A backup holds pods a and b. Then a is deleted and c is made, at revision L, which clients see. The backup is restored
with --revision L+1. The clients come back with L: an etcd watch, an HTTP watch, and reads at exactly L.
The case `overrule` overrules a member that lacks those two writes, and `wipe` starts anew with --first-revision L+1.
CONTROL=1 uses L+2.
"""

import json
import os
import shutil
import subprocess
import sys
import time

from alone import EDGE
from etcdrig import FULL, SIDE, STORE, Kv, get, main, need, pod, url

CASE = sys.argv[1] if sys.argv[1:] else "restore"


def check(rig):
    stores = rig.three_stores() if CASE == "overrule" else [rig.store()]
    for name in "ab":
        rig.put(f"/registry/pods/n/{name}", pod(name))
    rig.client("backup", "saved")
    if CASE == "overrule":
        time.sleep(0.5)
        rig.kill(stores[0])
        rig.stores = rig.stores[1:]
    rig.client("delete", "/registry/pods/n/a")
    last = rig.put("/registry/pods/n/c", pod("c"))
    need(Kv(rig.stores[0]).call("KV/Range", f1="x").revision == last, "the store has a later revision")
    rig.kill(*stores)
    rig.stores, first = [STORE], last + (2 if os.environ.get("CONTROL") else 1)
    if CASE == "overrule":
        rig.processes.append(rig.founder.start(stores[0].args, stderr=subprocess.DEVNULL))
        time.sleep(3)
        rig.client("overrule", "--accept-data-loss", "--revision", first)
        rig.ready(STORE)
    else:
        shutil.rmtree(rig.dir / "store")
        rig.founder.expect_new_store()
        if CASE == "restore":
            rig.run("restore", "saved", "--members", f"store-1={url(STORE)}", "--data-dir", "store", "--revision", first)
        rig.store(*(("--first-revision", first) if CASE == "wipe" else ()))
    rig.cache(FULL, "--etcd-listen", f"127.0.0.1:{SIDE}")
    rig.cache(EDGE, "--edge", "--full-caches", url(FULL))
    rig.put("/registry/pods/n/d", pod("d"))

    faults = []
    for server, port in (("member", STORE), ("cache", SIDE)):
        stream = Kv(port, timeout=10)
        stream.watch("/registry/pods/", last + 1)
        if events := [event[2, 1].decode()[-1] for event in stream.receive().each(11)]:
            faults.append(f"an etcd watch after L on the {server} goes on with {events}, so its client keeps c")
        if found := Kv(port).call("KV/Range", f1="/registry/pods/", f2="/registry/pods0", f4=last):
            faults.append(f"a Range at L on the {server} gives {[each[1].decode()[-1] for each in found.each(2)]}, where L held b and c")
    for server, port in (("cache", FULL), ("edge", EDGE)):
        status, body = get(port, f"/api/v1/pods?resourceVersion={last}&resourceVersionMatch=Exact")
        if status == 200:
            faults.append(
                f"a list at L on the {server} gives {[each['metadata']['name'] for each in json.loads(body)['items']]}, where L held b and c"
            )
        for selector in ("", "&fieldSelector=spec.nodeName=n1", "&fieldSelector=metadata.name=c,metadata.namespace=n"):
            status, body = get(port, f"/api/v1/pods?watch=true&timeoutSeconds=1&resourceVersion={last}{selector}")
            if status == 200 and b'"code":410' not in body:
                faults.append(f"an HTTP watch from L on the {server} ({selector[1:] or 'all pods'}) is resumed")
    print(*faults, sep="\n")
    return faults[:1] + [f"and {len(faults) - 1} more"] if faults else []


main(check)
