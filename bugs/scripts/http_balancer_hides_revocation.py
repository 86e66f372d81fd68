"""Right: a revoked permission stops working at a cache as soon as it does at kube-apiserver (docs/managed-kubernetes.md).

The cluster's address is HAProxy, which ends TLS, checks /readyz and deals out requests: reviews to the second kube-apiserver, the rest
to the first. The second loses etcd. A user's binding is deleted, and then a config map is written. No kube-apiserver shows it to that
user, so a cache with only the API must not. It may refuse such a balancer. With the case "tcp", HAProxy passes TCP on, and the cache
must serve. CONTROL=1 leaves the second kube-apiserver its etcd.
"""

from concurrent.futures import ThreadPoolExecutor

from api_only import *

MAPS, BINDINGS = f"{DEFAULT}/configmaps", f"{RBAC}/namespaces/default/rolebindings"


def start_balancer(rig, passes_tcp):
    for name in ("server.crt", "server.key"):
        rig.append(name, to="server.pem")
    mode, front, back = ("tcp", "", "") if passes_tcp else ("http", "ssl crt server.pem alpn h2,http/1.1", "ssl")
    lines = ["global", "nbthread 2", "maxconn 200", "listen cluster", f"mode {mode}", "balance roundrobin"]
    lines += [f"bind 127.0.0.1:{BALANCER} {front}"]
    lines += ["timeout connect 5s", "timeout client 1h", "timeout server 1h", "option httpchk GET /readyz"]
    lines += [f"server api-{port} 127.0.0.1:{port} check check-ssl ca-file ca.crt {back}" for port in APIS[:2]]
    lines += [f"use-server api-{APIS[1]} if {{ path_end reviews }}", f"use-server api-{API} if TRUE"] * (not passes_tcp)
    (rig.dir / "haproxy.cfg").write_text("\n".join(lines) + "\n")
    rig.wait_ready("haproxy", rig.spawn("haproxy", "haproxy", "-f", "haproxy.cfg"), lambda: read(rig, BALANCER, "/readyz"))


def check(rig, passes_tcp=False):
    is_shown = lambda port: b"written-after-revocation" in read(rig, port, f"{MAPS}?resourceVersion=0", app).body
    flowing = threading.Event()
    flowing.set()
    start_cluster(rig)
    relay = BASE + 90 + passes_tcp  # It outlives its case, so it takes a port that the next rig does not check.
    Relay(relay, lambda: [STORE], lambda: (lambda _: flowing.wait(), lambda _: flowing.wait()))
    start_api(rig, APIS[1], etcd=f"http://127.0.0.1:{relay}")
    start_balancer(rig, passes_tcp)
    if refuses_balancer(rig, MAPS):
        return ["the cache refuses a balancer that passes TCP on"] * passes_tcp
    from_memory(rig, CACHE, f"{MAPS}?resourceVersion=0")
    rig.write(f"{DEFAULT}/serviceaccounts", {"metadata": {"name": "app"}})
    app = [("Authorization", "Bearer " + rig.write(f"{DEFAULT}/serviceaccounts/app/token", {"spec": {}})["status"]["token"])]
    subjects = [{"kind": "ServiceAccount", "name": "app", "namespace": "default"}]
    rig.write(BINDINGS, {"metadata": {"name": "app"}, "roleRef": {"kind": "ClusterRole", "name": "cluster-admin"}, "subjects": subjects})
    need(until(lambda: all(read(rig, port, MAPS, app).status == 200 for port in (*APIS[:2], CACHE)), 20), "the user did not get the right")
    if not CONTROL:
        flowing.clear()
    rig.write(f"{BINDINGS}/app", None, "DELETE")
    for port in APIS[: 1 + CONTROL]:
        need(until(lambda: read(rig, port, MAPS, app).status == 403, 10, 0.01), "kube-apiserver still allows it")
    rig.write(MAPS, {"metadata": {"name": "written-after-revocation"}})
    # A list at revision 0 may leave out the latest change.
    rig.write(MAPS, {"metadata": {"name": "later"}})
    began, shown = time.monotonic(), []

    def keep_listing(number):
        time.sleep(number / 5)
        while time.monotonic() < began + 12:
            if is_shown(CACHE):
                shown.append(time.monotonic() - began)
            time.sleep(0.1)

    with ThreadPoolExecutor(4) as pool:
        list(pool.map(keep_listing, range(4)))
    need(not any(map(is_shown, APIS[:2])), "a kube-apiserver shows it too")
    return [f"{len(shown)} lists, the last after {max(shown):.1f} s, showed an object that was written after the 403"] if shown else []


def tcp(rig):
    return check(rig, passes_tcp=True)


main(check, tcp)
