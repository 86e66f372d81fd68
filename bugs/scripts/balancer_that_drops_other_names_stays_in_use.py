"""Right: "Behind a balancer that ends [TLS], a cache serves nothing, and /readyz says why" (docs/managed-kubernetes.md).

HAProxy passes TCP on, and a cache serves. HAProxy is reloaded to end TLS, and drops its old connections. It now closes a connection that
names a server which it does not know. The cache must get unready and stop serving, and must serve again once HAProxy passes TCP on.
CONTROL=1 has HAProxy answer such a name with an alert.
"""

from api_only import *

MAPS = f"{DEFAULT}/configmaps"


def start_balancer(rig, ends_tls, earlier=None):
    inner = f"127.0.0.1:{BALANCER + 1}"
    lines = ["global", "nbthread 2", "maxconn 200", "defaults", "timeout connect 5s", "timeout client 1h", "timeout server 1h"]
    lines += ["listen front", "mode tcp", f"bind 127.0.0.1:{BALANCER}", "tcp-request inspect-delay 5s"]
    if ends_tls:
        lines += [f"tcp-request content reject if {{ req.ssl_hello_type 1 }} !{{ req.ssl_sni {CLUSTER_NAME} }}"] * (not CONTROL)
        lines += [f"server inner {inner}", "listen inner", "mode http", f"bind {inner} ssl crt server.pem alpn h2,http/1.1 strict-sni"]
    lines += [f"server api 127.0.0.1:{API}" + " ssl ca-file ca.crt" * ends_tls]
    (rig.dir / "haproxy.cfg").write_text("\n".join(lines) + "\n")
    process = rig.spawn("haproxy", "haproxy", "-f", "haproxy.cfg", *(("-st", earlier.pid) if earlier else ()))
    if earlier:
        earlier.wait(20)
    return process


def check(rig):
    def is_served():
        return read(rig, CACHE, f"{MAPS}?resourceVersion=0").status == 200

    def is_refused():
        return b"--balancer-passes-tcp" in read(rig, CACHE, "/readyz").body and not is_served()

    name_the_cluster(rig)
    start_cluster(rig)
    balancer = start_balancer(rig, False)
    start_cache(rig, CACHE, BALANCER)
    keep_writing(rig)
    for number in range(1, 5):
        from_memory(rig, CACHE, MAPS, 90)
        time.sleep(1 + number / 4)
        balancer = start_balancer(rig, True, balancer)
        # These reads have the cache dial before its next check.
        until(lambda: is_served() and False, 2, 0.02)
        if not until(is_refused, 20):
            return [f"in try {number}, 20 s after the balancer began to end TLS, /readyz gives {read(rig, CACHE, '/readyz').status}"]
        balancer = start_balancer(rig, False, balancer)
    from_memory(rig, CACHE, MAPS, 90)
    return []


main(check)
