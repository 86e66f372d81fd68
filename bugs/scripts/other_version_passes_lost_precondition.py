"""Right: after a restart of all of etcd, an update from a lost version is refused, in front of kube-apiserver too.

A writer reads an autoscaler as autoscaling/v1, which is not the preferred version. etcd starts from a copy of its disk that lacks what it read. Another
writer's update gets the lost version's number, and then a cache starts. The first writer's update there must be refused. CONTROL=1 loses nothing.
NO_CACHE=1 starts no cache, and sends that request to kube-apiserver.
"""

import json
import os
import shutil

from rig import API, CACHE, main, need, until

CONTROL, NO_CACHE = os.environ.get("CONTROL") == "1", os.environ.get("NO_CACHE") == "1"
FRONT = API if NO_CACHE else CACHE
SCALERS = "/apis/autoscaling/v1/namespaces/default/horizontalpodautoscalers"
WEB = f"{SCALERS}/web"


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
    target = {"apiVersion": "apps/v1", "kind": "Deployment", "name": "web"}
    first = rig.write(SCALERS, {"metadata": {"name": "web"}, "spec": {"maxReplicas": 1, "scaleTargetRef": target}})
    stop()
    shutil.copytree(rig.dir / "etcd", rig.dir / "copy")
    rig.start_etcd()
    rig.start_api()
    advance_to(version(first) + 20)
    held = rig.write(WEB, {"spec": {"maxReplicas": 2}}, "PATCH")
    stop()
    if not CONTROL:
        shutil.rmtree(rig.dir / "etcd")
        (rig.dir / "copy").rename(rig.dir / "etcd")
    rig.start_etcd()
    rig.start_api()
    advance_to(version(held) - 1)
    need(version(rig.write(WEB, {"spec": {"maxReplicas": 50}}, "PATCH")) == version(held) or CONTROL, "the revision was not reused")
    advance_to(version(held) + 2)
    if not NO_CACHE:
        rig.start_cache()
    held["metadata"]["labels"] = {"late": "1"}
    status = rig.call(FRONT, WEB, "PUT", held).status
    now = rig.call(API, WEB).json()["spec"]["maxReplicas"]
    return [f"the update from the lost version got {status}: the confirmed maxReplicas of 50 is now {now}"] * (now != 50)


main(check)
