"""With only the API, a restarted cache resumes a watch as far back as kube-apiserver remembers.

That holds too while one kube-apiserver of two has just restarted, behind a balancer that picks at random.
With CONTROL=1 neither restarts.
"""

import random
from concurrent.futures import ThreadPoolExecutor

from api_only import *

PLURALS = {
    "/api/v1": "configmaps pods nodes namespaces serviceaccounts persistentvolumes",
    "/apis/apps/v1": "deployments replicasets statefulsets daemonsets",
    "/apis/batch/v1": "jobs cronjobs",
    "/apis/discovery.k8s.io/v1": "endpointslices",
    "/apis/networking.k8s.io/v1": "ingresses networkpolicies",
    "/apis/storage.k8s.io/v1": "storageclasses csidrivers csinodes",
}
PATHS = [f"{root}/{plural}" for root, plurals in PLURALS.items() for plural in plurals.split()]


def check(rig):
    start_cluster(rig)
    second = start_api(rig, APIS[1])
    keep_writing(rig)
    Relay(BALANCER, lambda: random.sample(APIS[:2], 2))
    time.sleep(1)
    revision = read(rig, API, f"{DEFAULT}/configmaps").json()["metadata"]["resourceVersion"]
    rig.write(f"{DEFAULT}/configmaps", {"metadata": {"name": "missed"}})
    if not CONTROL:
        rig.kill(second)
        start_api(rig, APIS[1])

    def refused(port, paths):
        with ThreadPoolExecutor(len(PATHS)) as pool:
            answers = pool.map(lambda path: resume(rig, port, path, revision, 1), paths)
            return [path for path, events in zip(paths, answers) if is_too_old(events)]

    for start in range(1, 5):
        cache = start_cache(rig, CACHE, BALANCER)
        if paths := refused(CACHE, PATHS):
            time.sleep(3)
            paths = refused(CACHE, refused(CACHE, paths))
        need(not refused(API, PATHS), "the first kube-apiserver has forgotten the revision")
        if paths:
            names = ", ".join(it.rpartition("/")[2] for it in paths)
            return [
                f"at its start {start}, the cache gave every resume of {names} from {revision} 410, which the first kube-apiserver serves"
            ]
        rig.kill(cache)
    return []


main(check)
