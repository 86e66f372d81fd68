"""Right: a new list leads to a revision that can be watched from, so a restart costs clients at most one relist.

kube-apiserver 1.29 and the cache restart, with or without etcd, and nothing is lost. A client of a quiet kind that the cache passes on lists with
resourceVersion=0, and watches from there. Within 15 s one of its watches must be served. CONTROL=1 asks kube-apiserver directly.
It needs kube-apiserver 1.29 in TOOLS/kubernetes-1.29 (conda-forge has kubernetes-server=1.29.4).
"""

import os

os.environ.setdefault("KUBE", "1.29")

from rig import API, CACHE, main, until

SCALERS = "/apis/autoscaling/v1/horizontalpodautoscalers"
PORT = API if os.environ.get("CONTROL") == "1" else CACHE


def check(rig, restarts_etcd):
    def refusal():
        revision = rig.call(PORT, f"{SCALERS}?resourceVersion=0").json()["metadata"]["resourceVersion"]
        body = rig.call(PORT, f"{SCALERS}?watch=1&timeoutSeconds=1&resourceVersion={revision}").body
        return b'"code":410' in body and body

    rig.start()
    rig.kill(rig.cache, rig.api)
    if restarts_etcd:
        rig.etcd.terminate()
        rig.etcd.wait()
        rig.start_etcd()
    rig.start_api()
    for _ in range(3):
        rig.etcdctl("put", "/other", "v")
    rig.start_cache()
    return [] if until(lambda: not refusal(), 15, 1) else [f"after 15 s, the watch from a new list still gets {refusal()!r}"]


def with_etcd(rig):
    return check(rig, True)


def without_etcd(rig):
    return check(rig, False)


main(with_etcd, without_etcd)
