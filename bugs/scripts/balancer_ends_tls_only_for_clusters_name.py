"""Right: "Behind a balancer that ends [TLS], a cache serves nothing, and /readyz says why" (docs/managed-kubernetes.md).

HAProxy ends TLS for the cluster's name, and passes TCP on for any other. CONTROL=1 has it end TLS for all.
"""

from api_only import *


def check(rig):
    name_the_cluster(rig)
    start_cluster(rig)
    inner = BALANCER + 1
    lines = ["global", "nbthread 2", "maxconn 200", "defaults", "timeout connect 5s", "timeout client 1h", "timeout server 1h"]
    lines += ["listen front", "mode tcp", f"bind 127.0.0.1:{BALANCER}", "tcp-request inspect-delay 5s"]
    lines += ["tcp-request content accept if { req.ssl_hello_type 1 }", f"use-server inner if {{ req.ssl_sni {CLUSTER_NAME} }}"]
    lines += [f"server inner 127.0.0.1:{inner} weight 0", f"server rest 127.0.0.1:{inner if CONTROL else API}"]
    lines += ["listen inner", "mode http", f"bind 127.0.0.1:{inner} ssl crt server.pem alpn h2,http/1.1"]
    lines += [f"server api 127.0.0.1:{API} ssl ca-file ca.crt"]
    (rig.dir / "haproxy.cfg").write_text("\n".join(lines) + "\n")
    rig.wait_ready("haproxy", rig.spawn("haproxy", "haproxy", "-f", "haproxy.cfg"), lambda: read(rig, BALANCER, "/readyz"))
    return ["the cache serves through a balancer that ends TLS"] * (not refuses_balancer(rig, f"{DEFAULT}/configmaps"))


main(check)
