"""Right: after a restart of all of etcd, no precondition matches a version that has the number of a lost one.

A client reads a pod. etcd starts from a copy of its disk that lacks that version. A confirmed update gets its number, and then a cache starts in front of
kube-apiserver. The client evicts the pod there, with the lost version as a precondition. The pod must stay. CONTROL=1 loses nothing.
NO_CACHE=1 starts no cache, and sends that request to kube-apiserver.
"""

import json
import os
import shutil

from rig import API, CACHE, DEFAULT, main, need, until

CONTROL, NO_CACHE = os.environ.get("CONTROL") == "1", os.environ.get("NO_CACHE") == "1"
FRONT = API if NO_CACHE else CACHE
PODS = f"{DEFAULT}/pods"
WEB = f"{PODS}/web"


def check(rig):
    def advance_to(revision):
        until(lambda: json.loads(rig.etcdctl("put", "/other", "v", "-w", "json"))["header"]["revision"] >= revision, 60, 0)

    def stop():
        rig.kill(*([] if NO_CACHE else [rig.cache]), rig.api)
        rig.etcd.terminate()
        rig.etcd.wait()

    version = lambda it: int(it["metadata"]["resourceVersion"])
    if NO_CACHE:
        rig.start_etcd()
        rig.start_api()
    else:
        rig.start()
    first = rig.write(PODS, {"metadata": {"name": "web"}, "spec": {"containers": [{"name": "c", "image": "i"}]}})
    stop()
    shutil.copytree(rig.dir / "etcd", rig.dir / "copy")
    rig.start_etcd()
    rig.start_api()
    advance_to(version(first) + 20)
    held = rig.write(WEB, {"metadata": {"labels": {"state": "idle"}}}, "PATCH")
    stop()
    if not CONTROL:
        shutil.rmtree(rig.dir / "etcd")
        (rig.dir / "copy").rename(rig.dir / "etcd")
    rig.start_etcd()
    rig.start_api()
    advance_to(version(held) - 1)
    need(
        version(rig.write(WEB, {"metadata": {"labels": {"state": "busy"}}}, "PATCH")) == version(held) or CONTROL,
        "the revision was not reused",
    )
    advance_to(version(held) + 2)
    if not NO_CACHE:
        rig.start_cache()
    options = {"preconditions": {"resourceVersion": str(version(held))}}
    eviction = {"apiVersion": "policy/v1", "kind": "Eviction", "metadata": {"name": "web"}, "deleteOptions": options}
    status = rig.call(FRONT, f"{WEB}/eviction", "POST", eviction).status
    return [f"the request got {status}, and deleted a version that its client had never seen"] * (rig.call(API, WEB).status == 404)


main(check)
