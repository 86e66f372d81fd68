"""After a restart of the cache, informers resume from revisions that etcd still has, even if another client came first with one that it has not.

One client resumes pods from a compacted revision, and rightly gets 410. Twenty others then resume from a few revisions before
the restart. kube-apiserver serves them, and so must the cache. CONTROL=1 leaves the first client out.
"""

import json
import os
from concurrent.futures import ThreadPoolExecutor

from rig import API, CACHE, DEFAULT, main, need

PODS, NODES = f"{DEFAULT}/pods", 20


def one_old_resume_expires_all(rig):
    def touch(number, note):
        return rig.write(f"{PODS}/p{number}", {"metadata": {"annotations": {"note": note}}}, "PATCH")["metadata"]["resourceVersion"]

    def resume(port, number, revision):
        selector = f"fieldSelector=spec.nodeName%3Dn{number}"
        answer = rig.call(port, f"/api/v1/pods?watch=1&timeoutSeconds=3&{selector}&resourceVersion={revision}")
        need(answer.status == 200, f"a resume gave {answer.status}")
        events = [json.loads(line) for line in answer.body.splitlines()]
        return [it["object"]["message"] if it["type"] == "ERROR" else it["type"] for it in events]

    rig.start()
    for number in range(NODES):
        spec = {"nodeName": f"n{number}", "containers": [{"name": "c", "image": "i"}]}
        old = rig.write(PODS, {"metadata": {"name": f"p{number}"}, "spec": spec})["metadata"]["resourceVersion"]
    rig.etcdctl("compact", [touch(number, "first") for number in range(NODES)][-1])
    for number in range(NODES):
        touch(number, "second")
    recent = rig.call(CACHE, PODS).json()["metadata"]["resourceVersion"]
    rig.kill(rig.cache)
    for number in range(NODES):
        touch(number, "while the cache is down")
    rig.start_cache()
    if os.environ.get("CONTROL") != "1":
        need("too old" in str(resume(CACHE, 0, old)), "the compacted revision is served")
    with ThreadPoolExecutor(NODES) as pool:
        at_api, at_cache = (list(pool.map(lambda number: resume(port, number, recent), range(NODES))) for port in (API, CACHE))
    need(all(events == ["MODIFIED"] for events in at_api), f"kube-apiserver gives {at_api[0]}")
    refused = [events for events in at_cache if events != ["MODIFIED"]]
    return [f"{len(refused)} of {NODES} informers must list again ({refused[0]}); kube-apiserver resumes all"] if refused else []


main(one_old_resume_expires_all)
