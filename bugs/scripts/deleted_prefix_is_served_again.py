"""Right: "a cache refuses a prefix while its tenant's objects lie under another" (CHANGELOG.md), so no client takes the moved objects for deleted.

The clients move from /registry/ to /blue/, and the operator deletes the old copy. A program that still has the old prefix writes its lease there. A cache
that still has its old flags, and has refused every read since the move, restarts. It must go on refusing. CONTROL=1 keeps the old copy.
"""

import time

from alone import FULL, FULL2, STORE, get, main, need, pod, until, url
from etcdrig import names
from plain_settings import CONTROL

LEASE = '{"metadata": {"name": "n1"}, "spec": {"holderIdentity": "n1"}}'


def check(rig):
    collections = lambda *args: rig.run("collections", *args, "--endpoints", url(STORE))
    rig.store()
    rig.put("/registry/pods/default/web", pod("web"))
    old = rig.cache(FULL)
    collections("apply", "--prefix", "/blue/", "--tenant", "/blue/")
    rig.client("put", "--force", "/blue/pods/default/web", rig.client("get", "/registry/pods/default/web").strip())
    collections("move", "--from", "/registry/", "--to", "/blue/")
    rig.cache(FULL2, "--prefix", "/blue/")
    need(until(lambda: get(FULL, "/api/v1/pods")[0] == 429, 10), "the old cache does not refuse")

    if not CONTROL:
        rig.client("delete", "--prefix", "/registry/")
    rig.put("/registry/leases/nodes/n1", LEASE)
    rig.kill(old)
    rig.spawn(FULL, "cache", "--upstream", url(STORE))
    need(until(lambda: get(FULL, "/livez")[0] == 200, 30), "the old cache does not start")
    until(lambda: names(FULL) is not None, 6, 0.3)
    time.sleep(1)
    shown, is_ready, moved = names(FULL), get(FULL, "/readyz")[0] == 200, names(FULL2)
    print(f"  the old cache lists {shown}, and the new one {moved}")
    return [f"at one path, the old cache lists the pods {shown} and the new one {moved}; the old one is ready: {is_ready}"] * (shown == [])


main(check)
