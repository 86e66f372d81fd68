"""A list that selected an object fails with a 500 once that object is damaged. It is never a 200 without it.

The kind is `pods` of another group, as in metrics.k8s.io. Cases (both by default):
  none    its objects have no labels: the damaged one is selected as nobody's
  stale   its first version had a label and was on n2: the damaged one is selected as n2's
CONTROL=1: the same kind is called `podmetrics`.
The store refuses such a value, so it is written under 0.5.0 ($RELEASED), before the upgrade.
"""

from alone import *
from damage import old_history

PLURAL = "podmetrics" if os.environ.get("CONTROL") == "1" else "pods"
KIND = f'[[collection]]\ngroup = "metrics.example.com"\nversion = "v1"\nkind = "PodMetrics"\nplural = "{PLURAL}"\nowner = "spec.host"\n'


def value(host, **labels):
    return json.dumps({"kind": "PodMetrics", "metadata": {"labels": labels}, "spec": {"host": host}})


def check(rig):
    (rig.dir / "kinds.toml").write_text(KIND)
    cases = sys.argv[1:] or ["none", "stale"]
    with old_history(rig):
        for case in cases:
            key = f"/registry/metrics.example.com/{PLURAL}/{case}/web"
            rig.put(key, value("n1") if case == "none" else value("n2", new="yes"))
            rig.put(key, value("n1"))
            rig.put(key, value("n1")[:-5])
    rig.cache(FULL, "--collections", "kinds.toml")
    rig.cache(EDGE, "--collections", "kinds.toml", "--edge")
    faults = []
    for case in cases:
        read = lambda port, node: get(port, f"/apis/metrics.example.com/v1/namespaces/{case}/{PLURAL}?fieldSelector=spec.host={node}")
        for port, what in (FULL, "full cache"), (EDGE, "edge"):
            own, other = read(port, "n1")[0], read(port, "n2")[0]
            if own != 500:
                faults.append(
                    f"{case}, {what}: n1's list is a {own} without its object"
                    + (", and n2's is the 500 that names it" if other == 500 else "")
                )
    return faults


main(check)
