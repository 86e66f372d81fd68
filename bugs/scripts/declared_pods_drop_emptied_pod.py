"""Caches agree on what is damaged, whatever is declared: {} over a pod that had a node fails that node's list.

Pods are declared with equivalent-versions. A cache that was running answers n1's list with a 500. One that starts afterwards must too,
and not with a 200 that lacks the pod. Nothing is compacted. CONTROL=1 leaves equivalent-versions out.
The store refuses such a value, so its member runs 0.5.0 ($RELEASED).
"""

from alone import *
from damage import store_of_0_5

KEY = "/registry/pods/default/web"


def pods(port):
    status, body = get(port, "/api/v1/pods?fieldSelector=spec.nodeName=n1")
    return status, [it["metadata"]["name"] for it in json.loads(body).get("items", [])]


def check(rig):
    versions = "" if os.environ.get("CONTROL") == "1" else 'equivalent-versions = ["v1beta3"]\n'
    (rig.dir / "kinds.toml").write_text(f'[[collection]]\ngroup = ""\nplural = "pods"\n{versions}')
    store_of_0_5(rig)
    rig.put(KEY, pod("web", "n1"))
    rig.cache(FULL, "--collections", "kinds.toml")
    need(pods(FULL) == (200, ["web"]), "the good pod was not listed")
    rig.put(KEY, "{}")
    rig.cache(FULL2, "--collections", "kinds.toml")
    rig.cache(EDGE, "--collections", "kinds.toml", "--edge", "--full-caches", url(FULL))
    running, late, edge = pods(FULL), pods(FULL2), pods(EDGE)
    is_right = running[0] == late[0] == edge[0] == 500
    return [] if is_right else [f"n1's list is {running} at a running cache, {late} at one that has just started, and {edge} at an edge"]


main(check)
