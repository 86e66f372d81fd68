"""Right: "If all of etcd restarted while no cache ran, earlier revisions are too old" (docs/guarantees.md), so no list mixes two histories.

A client gets the first page of a list from kube-apiserver. etcd is started from an older copy of its disk while no cache runs, and passes that page's
revision. The client asks a new cache for the next page, and for a list at exactly that revision. Each must be refused, or fit the first page.
CONTROL=1 starts etcd from its own disk.
"""

import os
import shutil

from rig import API, CACHE, DEFAULT, main, need

MAPS = f"{DEFAULT}/configmaps"


def check(rig):
    create = lambda name: int(rig.write(MAPS, {"metadata": {"name": name}})["metadata"]["resourceVersion"])
    rig.start()
    rig.kill(rig.cache, rig.api)
    rig.etcd.terminate()
    rig.etcd.wait()
    shutil.copytree(rig.dir / "etcd", rig.dir / "copy")
    rig.start_etcd()
    rig.start_api()
    for number in range(3):
        create(f"lost{number}")
    first = rig.call(API, f"{MAPS}?limit=1").json()["metadata"]
    rig.kill(rig.api)
    rig.etcd.terminate()
    rig.etcd.wait()
    if os.environ.get("CONTROL") != "1":
        shutil.rmtree(rig.dir / "etcd")
        (rig.dir / "copy").rename(rig.dir / "etcd")
    rig.start_etcd()
    rig.start_api()
    need(max(create(f"new{number}") for number in range(20)) > int(first["resourceVersion"]), "etcd has not passed the page")
    rig.start_cache()
    exact = f"resourceVersionMatch=Exact&resourceVersion={first['resourceVersion']}"
    faults = []
    for what, query in ("the next page", f"continue={first['continue']}"), ("the exact list", exact):
        names = [it["metadata"]["name"] for it in rig.call(CACHE, f"{MAPS}?limit=50&{query}").json().get("items", [])]
        faults += [f"{what} has {names}, where that revision had lost0 to lost2"] * any(it.startswith("new") for it in names)
    return faults


main(check)
