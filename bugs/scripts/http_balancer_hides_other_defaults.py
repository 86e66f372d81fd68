"""Right: when a restarted kube-apiserver shows objects otherwise, a cache with only the API lists them again (docs/managed-kubernetes.md).

The cluster's address is HAProxy, which ends TLS and deals out requests. A second kube-apiserver starts with a gate that gives stateful sets
a new default, and the first stops gracefully. Within 20 s the cache's consistent list must show what the only running kube-apiserver
shows. Then a third, with the first one's gates, replaces the second. A new cache starts while both run, and HAProxy gives its lists to
the second and its watches to the third. A cache may refuse such a balancer. With the case "tcp", or CONTROL=1, HAProxy passes TCP on,
and the cache must serve.
"""

from api_only import *

SETS = "/apis/apps/v1/namespaces/default/statefulsets"
GATE = "--feature-gates=MaxUnavailableStatefulSet="
GRACE = ("--shutdown-watch-termination-grace-period=2s", "--shutdown-delay-duration=4s")


def start_balancer(rig, passes_tcp):
    for name in ("server.crt", "server.key"):
        rig.append(name, to="server.pem")
    mode, front, back = ("tcp", "", "") if passes_tcp else ("http", "ssl crt server.pem alpn h2,http/1.1", "ssl")
    lines = ["global", "nbthread 2", "maxconn 200", "listen cluster", f"mode {mode}", f"bind 127.0.0.1:{BALANCER} {front}"]
    lines += ["timeout connect 5s", "timeout client 1h", "timeout server 1h", "option redispatch 1", "option httpchk GET /readyz"]
    lines += [f"server api-{port} 127.0.0.1:{port} check check-ssl ca-file ca.crt inter 500 {back}" for port in APIS]
    lines += [f"use-server api-{APIS[2]} if {{ urlp(watch) -m found }}", f"use-server api-{APIS[1]} if {{ srv_is_up(api-{APIS[2]}) }}"] * (
        not passes_tcp
    )
    (rig.dir / "haproxy.cfg").write_text("\n".join(lines) + "\n")
    rig.wait_ready("haproxy", rig.spawn("haproxy", "haproxy", "-f", "haproxy.cfg"), lambda: read(rig, BALANCER, "/readyz"))


def check(rig, passes_tcp=CONTROL):
    start_cluster(rig, GATE + "false", *GRACE)
    template = {"metadata": {"labels": {"a": "b"}}, "spec": {"containers": [{"name": "c", "image": "i"}]}}
    rig.write(SETS, {"metadata": {"name": "s"}, "spec": {"selector": {"matchLabels": {"a": "b"}}, "template": template}})
    start_balancer(rig, passes_tcp)
    if refuses_balancer(rig, SETS):
        return ["the cache refuses a balancer that passes TCP on"] * passes_tcp
    from_memory(rig, CACHE, SETS)
    second = start_api(rig, APIS[1], GATE + "true", *GRACE)
    keep_writing(rig, APIS[1])
    time.sleep(2)
    before = from_memory(rig, CACHE, SETS)["items"]
    rig.api.terminate()
    rig.api.wait(70)
    right = read(rig, APIS[1], SETS).json()["items"]
    need(before != right, "the gate changes nothing")
    differences = lambda: diff(from_memory(rig, CACHE, SETS)["items"], right)
    until(lambda: not differences(), 20, 1)
    if faults := [f"20 s after the old kube-apiserver has gone, {it}" for it in differences()]:
        return faults

    start_api(rig, APIS[2], GATE + "false")
    time.sleep(3)
    start_cache(rig, CACHES[1], BALANCER)
    from_memory(rig, CACHES[1], f"{SETS}?resourceVersion=0")
    second.terminate()
    second.wait(70)
    differences = lambda: diff(from_memory(rig, CACHES[1], SETS)["items"], before)
    until(lambda: not differences(), 20, 1)
    return [f"20 s after the kube-apiserver that made the list has gone, {it}" for it in differences()]


def tcp(rig):
    return check(rig, passes_tcp=True)


main(check, tcp)
