"""Right: "Behind a balancer that ends [TLS], a cache serves nothing, and /readyz says why" (docs/managed-kubernetes.md).

HAProxy ends TLS for the cluster's name, and passes TCP on for any other. CONTROL=1 has it end TLS for all.
"""

from api_only import *


def check(rig, bind_options=""):
    name_the_cluster(rig)
    start_cluster(rig)
    for name in ("ca.crt", "proxy-ca.crt"):
        rig.append(name, to="both.crt")
    end_tls_for_clusters_name(rig, API, bind_options)
    return ["the cache serves through a balancer that ends TLS"] * (not refuses_balancer(rig, f"{DEFAULT}/configmaps"))


def same_authorities(rig):
    return check(rig, "verify optional ca-file both.crt")


def rotation(rig):
    """A lawful balancer takes three kube-apiservers in turn. They name two authorities, one and none."""
    start_cluster(rig)
    start_api(rig, APIS[1], "--client-ca-file=proxy-ca.crt", "--requestheader-client-ca-file=", wait=False)
    start_api(rig, APIS[2], "--client-ca-file=", "--requestheader-client-ca-file=", wait=False)
    need(until(lambda: all(read(rig, port, "/readyz").status == 200 for port in APIS), 120), "a kube-apiserver does not start")
    Relay(BALANCER, in_turn(list(APIS)))
    start_cache(rig, CACHE, BALANCER)
    from_memory(rig, CACHE, f"{DEFAULT}/configmaps")
    is_refused = until(lambda: b"TLS does not end" in read(rig, CACHE, "/readyz").body, 15)
    return ["the cache refuses a balancer that passes TCP on"] * bool(is_refused)


main(check, same_authorities, rotation)
