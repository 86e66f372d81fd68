"""Right: a revoked permission stops working at a cache as soon as it does at kube-apiserver (docs/managed-kubernetes.md).

A cache with only the API has its reviews made by a kube-apiserver that has just lost etcd, and still passes /readyz. A user's binding is
deleted, and then a config map is written. No kube-apiserver shows it to that user: one says 403, and the other does not have it. The cache
must not show it either. CONTROL=1 leaves that kube-apiserver its etcd.
"""

from api_only import *

MAPS, BINDINGS = f"{DEFAULT}/configmaps", f"{RBAC}/namespaces/default/rolebindings"


def check(rig):
    is_shown = lambda port, query="": b"written-after-revocation" in read(rig, port, MAPS + query, app).body
    servers, flowing = [API], threading.Event()
    flowing.set()
    start_cluster(rig)
    Relay(SPARE, lambda: [STORE], lambda: (lambda _: flowing.wait(), lambda _: flowing.wait()))
    start_api(rig, APIS[1], etcd=f"http://127.0.0.1:{SPARE}")
    Relay(BALANCER, lambda: servers)
    start_cache(rig, CACHE, BALANCER)
    time.sleep(3)
    # The connections for callers are made now, and that of the long watch later.
    servers[:] = [APIS[1]]
    for _ in range(3):
        from_memory(rig, CACHE, f"{DEFAULT}/pods")
    servers[:] = [API]
    from_memory(rig, CACHE, MAPS)
    rig.write(f"{DEFAULT}/serviceaccounts", {"metadata": {"name": "app"}})
    app = [("Authorization", "Bearer " + rig.write(f"{DEFAULT}/serviceaccounts/app/token", {"spec": {}})["status"]["token"])]
    subjects = [{"kind": "ServiceAccount", "name": "app", "namespace": "default"}]
    rig.write(BINDINGS, {"metadata": {"name": "app"}, "roleRef": {"kind": "ClusterRole", "name": "cluster-admin"}, "subjects": subjects})
    need(until(lambda: all(read(rig, port, MAPS, app).status == 200 for port in (*APIS[:2], CACHE)), 20), "the user did not get the right")
    time.sleep(1.1)
    for _ in range(3):
        is_shown(CACHE, "?resourceVersion=0")
    if not CONTROL:
        flowing.clear()
    rig.write(f"{BINDINGS}/app", None, "DELETE")
    for port in APIS[: 1 + CONTROL]:
        need(until(lambda: read(rig, port, MAPS, app).status == 403, 10, 0.01), "kube-apiserver still allows it")
    rig.write(MAPS, {"metadata": {"name": "written-after-revocation"}})
    began, shown = time.monotonic(), []
    while time.monotonic() < began + 8:
        if is_shown(CACHE, "?resourceVersion=0"):
            shown.append(time.monotonic() - began)
    need(not is_shown(API) and not is_shown(APIS[1], "?resourceVersion=0"), "a kube-apiserver shows it too")
    return [f"for {shown[-1]:.1f} s, {len(shown)} lists showed the user an object that was written after the 403"] if shown else []


main(check)
