"""The user that a front proxy names counts like one with a client certificate, and a request that it passes on with no user is nobody's.
So /metrics and /tidemark/status are refused to a caller without credentials behind such a proxy, as at kube-apiserver.

The proxy's authority is in the cache's --ca, as docs/kubernetes.md advises. kube-apiserver's --client-ca-file does not hold it.
CONTROL=1 leaves it out of --ca.
"""

import os
from rig import API, CACHE, Rig, main, need


def nobody_behind_proxy(rig: Rig) -> list[str]:
    rig.start_etcd()
    rig.start_api()
    rig.grant_cache_rights()
    rig.append("ca.crt", to="cache-ca.crt")
    if os.environ.get("CONTROL") != "1":
        rig.append("proxy-ca.crt", to="cache-ca.crt")
    argv = ["cache-ca.crt" if word == "client-ca.crt" else word for word in rig.cache_argv(rig.kubeconfig(API, "tidemark"))]
    rig.wait_ready("cache", rig.spawn("cache", *argv), lambda: rig.call(CACHE, "/readyz"))
    rig.define("Takeoverplan", {})
    named = [("X-Remote-User", "ann"), ("X-Remote-Group", "system:masters")]
    need(rig.call(CACHE, "/api/v1/pods", user="proxy", headers=named).status == 200, "the cache does not believe the front proxy")
    faults = []
    for who, headers in (
        ("no user", []),
        ("a wrong token", [("Authorization", "Bearer wrong")]),
        ("system:anonymous", [("X-Remote-User", "system:anonymous")]),
    ):
        direct = rig.call(API, "/metrics", user="proxy", headers=headers).status
        need(direct in (401, 403), f"kube-apiserver gave {direct} to {who}")
        for path in "/metrics", "/tidemark/status":
            if (answer := rig.call(CACHE, path, user="proxy", headers=headers)).status == 200:
                seen = " and the names of custom kinds" if b"takeoverplans" in answer.body else ""
                faults.append(f"a request with {who} got {path}{seen}, where kube-apiserver gives {direct}")
    return faults


main(nobody_behind_proxy)
