"""Caches agree on what is damaged, whatever is declared: {} over a pod that had a node fails that node's list.

Pods are declared with equivalent-versions. A cache and an edge that start afterwards must answer n1's list with a 500,
and not with a 200 that lacks the pod. Nothing is compacted. CONTROL=1 leaves equivalent-versions out.
The store refuses such a value, so it is written under 0.5.0 ($RELEASED), before the upgrade.
"""

from alone import *
from damage import old_history

KEY = "/registry/pods/default/web"


def pods(port):
    status, body = get(port, "/api/v1/pods?fieldSelector=spec.nodeName=n1")
    return status, [it["metadata"]["name"] for it in json.loads(body).get("items", [])]


def check(rig):
    versions = "" if os.environ.get("CONTROL") == "1" else 'equivalent-versions = ["v1beta3"]\n'
    (rig.dir / "kinds.toml").write_text(f'[[collection]]\ngroup = ""\nplural = "pods"\n{versions}')
    with old_history(rig):
        rig.put(KEY, pod("web", "n1"))
        rig.put(KEY, "{}")
    rig.cache(FULL, "--collections", "kinds.toml")
    rig.cache(EDGE, "--collections", "kinds.toml", "--edge", "--full-caches", url(FULL))
    full, edge = pods(FULL), pods(EDGE)
    return [] if full[0] == edge[0] == 500 else [f"n1's list is {full} at a cache that has just started, and {edge} at an edge"]


main(check)
