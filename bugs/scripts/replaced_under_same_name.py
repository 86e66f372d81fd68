"""A dead member is replaced by one at a new URL. The new one serves and counts, and the others need no restart for it.

The replacement keeps the dead member's name. Afterwards one of the two others is killed, which three members survive.
CONTROL=1 gives the replacement a new name.
"""

import os
import time

from etcdrig import BASE, Kv, get, main, until, url

A, B, C, NEW = BASE, BASE + 1, BASE + 2, BASE + 3
NAME = "fresh" if os.environ.get("CONTROL") == "1" else f"s{C}"


def check(rig):
    _a, b, c = rig.three_stores()
    Kv(A).put("/key", "x")
    rig.kill(c)
    rig.stores = [A, B]
    for port in rig.stores:
        rig.ready(port)
    rig.run("member", "replace", f"s{C}", NAME, url(NEW), "--endpoints", url(A, B))
    rig.spawn(NEW, "store", "--data-dir", "new", "--name", NAME, "--members", f"s{A}={url(A)},s{B}={url(B)},{NAME}={url(NEW)}")
    has_vote = lambda: sum(not it[5] for it in Kv(A).call("Cluster/MemberList").each(2)) == 3
    faults = [] if until(has_vote, 20) else ["the new member has no vote after 20 s"]
    time.sleep(4)
    print(rig.run("member", "list", "--endpoints", url(A, B)).strip())
    if (ready := get(NEW, "/readyz"))[0] != 200:
        faults.append(f"it is {ready[1].decode().strip()[:90]}")
    rig.kill(b)
    if not until(lambda: Kv(A).call("KV/Put", f1="/key", f2="y"), 15):
        faults.append("with one of three down, no write succeeds for 15 s")
    return faults


main(check)
