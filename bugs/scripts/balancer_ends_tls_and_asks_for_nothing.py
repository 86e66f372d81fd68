"""Right: "Behind a balancer that ends [TLS], a cache serves nothing, and /readyz says why" (docs/managed-kubernetes.md).

HAProxy ends TLS for the cluster's name, and passes TCP on for any other. Neither it nor kube-apiserver asks for a client's certificate.
CONTROL=1 has it end TLS for all.
"""

from api_only import *


def check(rig):
    name_the_cluster(rig)
    start_cluster(rig)
    start_api(rig, APIS[1], "--client-ca-file=", "--requestheader-client-ca-file=", wait=False)
    need(until(lambda: read(rig, APIS[1], "/readyz").status == 200, 120), "the second kube-apiserver does not start")
    end_tls_for_clusters_name(rig, APIS[1])
    return ["the cache serves through a balancer that ends TLS"] * (not refuses_balancer(rig, f"{DEFAULT}/configmaps"))


main(check)
