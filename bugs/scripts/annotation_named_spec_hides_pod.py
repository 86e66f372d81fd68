"""Declaring a field does not make a valid pod count as damaged: its node still lists it.

Pods are declared with the annotation `spec` as a selectable field. CONTROL=1: the annotation is called `plan`.
"""

from alone import *

NAME = "plan" if os.environ.get("CONTROL") == "1" else "spec"


def check(rig):
    (rig.dir / "kinds.toml").write_text(
        f'[[collection]]\nplural = "pods"\nowner = "spec.nodeName"\nselectable = ["metadata.annotations.{NAME}"]\n'
    )
    rig.store()
    rig.put("/registry/pods/default/web", pod("web", "n1", **{NAME: "small"}))
    faults = []
    for port, what, flags in (FULL, "full cache", []), (EDGE, "edge", ["--edge"]):
        rig.cache(port, "--collections", "kinds.toml", *flags)
        status, body = get(port, "/api/v1/pods?fieldSelector=spec.nodeName=n1")
        if status != 200 or len(json.loads(body)["items"]) != 1:
            faults.append(f"{what}: n1's list is a {status} without its pod")
    return faults


main(check)
