"""Right: without etcd, "plain lists and watches that name a resourceVersion are forwarded" (docs/kubernetes-operations.md).

A cache has only the Kubernetes API. etcd is killed, and a client tries for 30 s to resume a watch, as kube-apiserver lets it.
CONTROL=1 leaves etcd running.
"""

from api_only import *

MAPS = f"{DEFAULT}/configmaps"


def check(rig):
    start_cluster(rig)
    start_cache(rig)
    revision = from_memory(rig, CACHE, MAPS)["metadata"]["resourceVersion"]
    rig.write(MAPS, {"metadata": {"name": "missed"}})
    watch = lambda port: read(rig, port, f"{MAPS}?watch=1&timeoutSeconds=1&resourceVersion={revision}")
    need(until(lambda: b'"missed"' in watch(CACHE).body, 20), "the cache does not resume the watch")
    if not CONTROL:
        rig.kill(rig.etcd)
        need(until(lambda: "cannot use kube-apiserver" in log(rig, f"cache-{CACHE}"), 30), "kube-apiserver stays ready")
    is_resumed = until(lambda: b'"missed"' in watch(CACHE).body, 30, 1)
    need(b'"missed"' in watch(API).body, "kube-apiserver does not resume it either")
    return [] if is_resumed else [f"for 30 s the cache answered {watch(CACHE).status} to a resume that kube-apiserver serves"]


main(check)
