"""Right: a revoked permission stops working at a cache as soon as it does at kube-apiserver (docs/managed-kubernetes.md).

A cache with only the API has its reviews made by a kube-apiserver that has just lost etcd, and still passes /readyz. A user's binding is
deleted, and then a config map is written. No kube-apiserver shows it to that user: one says 403, and the other does not have it. The cache
must not show it either, and nor must a second one that has a certificate in place of a token, unless that refuses to start.
CONTROL=1 leaves that kube-apiserver its etcd.
"""

from concurrent.futures import ThreadPoolExecutor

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
    tls = ("--ca", "ca.crt", "--cert", "server.crt", "--key", "server.key")
    second = rig.spawn("second", TIDEMARK, "cache", "--listen", f"127.0.0.1:{CACHES[1]}", *tls, "--kubeconfig", rig.kubeconfig(BALANCER))
    caches = {CACHE: "a token"}
    if not (until(lambda: second.poll(), 10) and "needs a user with a token" in log(rig, "second")):
        rig.wait_ready("second", second, lambda: read(rig, CACHES[1], "/readyz"))
        caches[CACHES[1]] = "a certificate"
    time.sleep(3)
    # The connections for callers are made now, and that of the long watch later.
    servers[:] = [APIS[1]]
    for port in [*caches] * 3:
        from_memory(rig, port, f"{DEFAULT}/pods")
    servers[:] = [API]
    for port in caches:
        from_memory(rig, port, MAPS)
    rig.write(f"{DEFAULT}/serviceaccounts", {"metadata": {"name": "app"}})
    app = [("Authorization", "Bearer " + rig.write(f"{DEFAULT}/serviceaccounts/app/token", {"spec": {}})["status"]["token"])]
    subjects = [{"kind": "ServiceAccount", "name": "app", "namespace": "default"}]
    rig.write(BINDINGS, {"metadata": {"name": "app"}, "roleRef": {"kind": "ClusterRole", "name": "cluster-admin"}, "subjects": subjects})
    need(
        until(lambda: all(read(rig, port, MAPS, app).status == 200 for port in (*APIS[:2], *caches)), 20), "the user did not get the right"
    )
    time.sleep(1.1)
    for port in [*caches] * 3:
        is_shown(port, "?resourceVersion=0")
    if not CONTROL:
        flowing.clear()
    rig.write(f"{BINDINGS}/app", None, "DELETE")
    for port in APIS[: 1 + CONTROL]:
        need(until(lambda: read(rig, port, MAPS, app).status == 403, 10, 0.01), "kube-apiserver still allows it")
    rig.write(MAPS, {"metadata": {"name": "written-after-revocation"}})
    # A list at revision 0 may leave out the latest change.
    rig.write(MAPS, {"metadata": {"name": "later"}})
    began, shown = time.monotonic(), {}

    def keep_listing(port):
        while time.monotonic() < began + 8:
            if is_shown(port, "?resourceVersion=0"):
                shown[caches[port]] = time.monotonic() - began

    with ThreadPoolExecutor() as pool:
        list(pool.map(keep_listing, caches))
    need(not is_shown(API) and not is_shown(APIS[1], "?resourceVersion=0"), "a kube-apiserver shows it too")
    return [
        f"after {took:.1f} s, the cache with {it} showed the user an object that was written after the 403" for it, took in shown.items()
    ]


main(check)
