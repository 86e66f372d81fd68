"""Right: in front of kube-apiserver a custom kind's reads come from memory, or are passed on "if that keeps failing" (kubernetes.md,
Kinds that are passed on).

A definition has a selectable field with a `>` in its name, which kube-apiserver accepts and serves. A plain list at the cache, with no
selector, must be answered within 40 s. CONTROL=1 writes the name without the `>`.
"""

from rig import *

FIELD = "from-to" if os.environ.get("CONTROL") == "1" else os.environ.get("FIELD", "from->to")


def check(rig):
    rig.start()
    spec = {"type": "object", "properties": {FIELD: {"type": "string"}}}
    widgets = rig.define("Widget", {"spec": spec}, selectableFields=[{"jsonPath": f".spec.{FIELD}"}])
    rig.write(widgets, {"apiVersion": "shop.example/v1", "kind": "Widget", "metadata": {"name": "a"}, "spec": {FIELD: "7"}})
    need(rig.call(API, widgets).status == 200, "kube-apiserver does not list")
    time.sleep(3)  # Until the cache has seen the definition, it passes its reads on.
    statuses = []
    if until(lambda: statuses.append(rig.call(CACHE, widgets).status) or statuses[-1] == 200, 40):
        return []
    return [f"for 40 s every list got {set(statuses)}, while kube-apiserver gives {rig.call(API, widgets).status}"]


main(check)
