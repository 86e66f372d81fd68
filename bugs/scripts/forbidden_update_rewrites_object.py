"""Right: a request that is forbidden, or a dry run, changes nothing. "A stranger must not make the cache write."

Two config maps are written. etcd, kube-apiserver and the cache restart with nothing lost. A user without any right updates one at the cache, and an
administrator updates the other as a dry run. Both must keep their resourceVersion. CONTROL=1 leaves etcd running.
"""

import os

from rig import API, CACHE, DEFAULT, main

MAPS = f"{DEFAULT}/configmaps"


def check(rig):
    rig.start()
    rig.issue("nobody", "/CN=nobody")
    held = {user: rig.write(MAPS, {"metadata": {"name": user}}) for user in ("nobody", "admin")}
    rig.kill(rig.cache, rig.api)
    if os.environ.get("CONTROL") != "1":
        rig.etcd.terminate()
        rig.etcd.wait()
        rig.start_etcd()
    rig.start_api()
    rig.start_cache()
    faults = []
    for what, user, query in ("an update without rights", "nobody", ""), ("a dry run", "admin", "?dryRun=All"):
        status = rig.call(CACHE, f"{MAPS}/{user}{query}", "PUT", held[user], user=user).status
        was, now = (it["metadata"]["resourceVersion"] for it in (held[user], rig.call(API, f"{MAPS}/{user}").json()))
        faults += [f"{what} got {status}, and took the object from version {was} to {now}"] * (was != now)
    return faults


main(check)
