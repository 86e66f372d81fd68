"""If a restart of kube-apiserver changes how a service is shown, an informer at the cache is told to list again.

A headless service is stored as before Kubernetes 1.21, with no ipFamilies. kube-apiserver and the cache restart, and the cluster's
primary IP family is then IPv6. CONTROL=1 leaves the cache running.
"""

from rig import *

SERVICES = f"{DEFAULT}/services"
OLD = {"apiVersion": "v1", "kind": "Service", "metadata": {"name": "a", "namespace": "default"}, "spec": {"clusterIP": "None"}}


def check(rig):
    def listed():
        answer = until(lambda: (it := rig.call(CACHE, SERVICES)).headers["Tidemark-Revision"] and it, 30)
        need(answer, "the cache does not list from memory")
        return answer.json()["items"][0]["spec"]["ipFamilies"], answer.json()["metadata"]["resourceVersion"]

    rig.start()
    rig.etcdctl("put", "/registry/services/specs/default/a", json.dumps(OLD))
    held, revision = listed()
    restarts_cache = os.environ.get("CONTROL") != "1"
    rig.kill(rig.api, *[rig.cache] * restarts_cache)
    rig.api_flags = ("--service-cluster-ip-range", "fd00::/112,10.96.0.0/16")
    rig.start_api()
    if restarts_cache:
        rig.start_cache()
    need(until(lambda: listed()[0] != held, 20), "the flag changed nothing")
    answer = rig.call(CACHE, f"{SERVICES}?watch=1&timeoutSeconds=2&resourceVersion={revision}")
    need(answer.status == 200, f"the resume got {answer.status}")
    return [f"the informer resumed and holds {held}, where a list gives {listed()[0]}"] * (b'"code":410' not in answer.body)


main(check)
