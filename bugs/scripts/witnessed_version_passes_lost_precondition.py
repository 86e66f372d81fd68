"""Right: once a cache has read a version that etcd then loses, no write passes that cache with it as a precondition, even after the cache's restart.

This is other_version_passes_lost_precondition and eviction_passes_lost_precondition, but the clients read the lost versions at a cache that has just started.
Both writes must be refused. After `accept-restore`, writes from the present versions must be served. CONTROL=1 loses nothing.
"""

import json
import os
import shutil

from rig import API, CACHE, DEFAULT, STORE_URL, TIDEMARK, main, need, until

CONTROL = os.environ.get("CONTROL") == "1"
SCALERS, PODS = "/apis/autoscaling/v1/namespaces/default/horizontalpodautoscalers", f"{DEFAULT}/pods"
SCALER, POD = f"{SCALERS}/web", f"{PODS}/web"


def check(rig):
    def advance_to(revision):
        until(lambda: json.loads(rig.etcdctl("put", "/other", "v", "-w", "json"))["header"]["revision"] >= revision, 60, 0)

    def stop():
        rig.kill(rig.cache, rig.api)
        rig.etcd.terminate()
        rig.etcd.wait()

    def label_both(state):
        rig.start_etcd()
        rig.start_api()
        written = []
        for path, revision in ((SCALER, first + 50), (POD, first + 60)):
            advance_to(revision - 1)
            written.append(version(rig.write(path, {"metadata": {"labels": {"state": state}}}, "PATCH")))
        return written

    def update_and_evict(scaler, pod):
        scaler["spec"]["maxReplicas"] = 9
        options = {"preconditions": {"resourceVersion": str(version(pod))}}
        eviction = {"apiVersion": "policy/v1", "kind": "Eviction", "metadata": {"name": "web"}, "deleteOptions": options}
        return rig.call(CACHE, SCALER, "PUT", scaler).status, rig.call(CACHE, f"{POD}/eviction", "POST", eviction).status

    version = lambda it: int(it["metadata"]["resourceVersion"])
    read_both = lambda: [rig.call(CACHE, path).json() for path in (SCALER, POD)]
    rig.start()
    target = {"apiVersion": "apps/v1", "kind": "Deployment", "name": "web"}
    rig.write(SCALERS, {"metadata": {"name": "web"}, "spec": {"maxReplicas": 1, "scaleTargetRef": target}})
    first = version(rig.write(PODS, {"metadata": {"name": "web"}, "spec": {"containers": [{"name": "c", "image": "i"}]}}))
    stop()
    shutil.copytree(rig.dir / "etcd", rig.dir / "copy")
    lost = label_both("lost")
    rig.start_cache()
    held = read_both()
    stop()
    if not CONTROL:
        shutil.rmtree(rig.dir / "etcd")
        (rig.dir / "copy").rename(rig.dir / "etcd")
    need(label_both("confirmed") == lost or CONTROL, "the revisions were not reused")
    advance_to(first + 100)
    rig.start_cache()
    statuses = update_and_evict(*held)
    faults = ["the update from the lost version went through"] * (rig.call(API, SCALER).json()["spec"]["maxReplicas"] != 1)
    faults += ["the eviction with the lost version went through"] * (rig.call(API, POD).status == 404)
    if faults:
        return [*faults, f"they got {statuses}"]
    rig.run(TIDEMARK, "accept-restore", "--etcd-servers", STORE_URL)
    is_served = until(lambda: update_and_evict(*read_both())[1] == 201, 30)
    return ["writes from the present versions are refused after the acceptance"] * (not is_served)


main(check)
