"""Right: "Behind a balancer that ends [TLS], a cache serves nothing, and /readyz says why" (docs/managed-kubernetes.md).

A balancer that is written in Go ends TLS for the cluster's name, and HAProxy passes TCP on for any other. Neither it nor kube-apiserver asks for
a client's certificate. It has been given kube-apiserver's settings of HTTP/2. CONTROL=1 has it end TLS for all.
"""

from api_only import *

IMITATOR = Path(__file__).resolve().parents[1] / "rigs/imitator.go"


def check(rig):
    name_the_cluster(rig)
    start_cluster(rig)
    start_api(rig, APIS[1], "--client-ca-file=", "--requestheader-client-ca-file=", wait=False)
    need(until(lambda: read(rig, APIS[1], "/readyz").status == 200, 120), "the second kube-apiserver does not start")
    rig.run("env", f"GOCACHE={rig.dir}/go", "CGO_ENABLED=0", "GOTOOLCHAIN=local", "go", "build", "-o", "imitator", IMITATOR)
    rig.spawn("imitator", rig.dir / "imitator", f"127.0.0.1:{BALANCER + 2}", f"127.0.0.1:{APIS[1]}")
    end_tls_for_clusters_name(rig, APIS[1], ending_at=BALANCER + 2)
    return ["the cache serves through a balancer that ends TLS"] * (not refuses_balancer(rig, f"{DEFAULT}/configmaps"))


main(check)
