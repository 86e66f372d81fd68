"""An edge serves one node's few objects by itself (docs/deployment.md, "Edges"; docs/limits.md lists no limit on kinds or tenants).

Sixteen kinds with an owner are declared beside pods, with one small object each. A node watches its own objects of all of them at an edge.
CONTROL=1: fifteen kinds.
"""

from alone import *

KINDS = 15 if os.environ.get("CONTROL") == "1" else 16
KIND = '[[collection]]\ngroup = "example.com"\nversion = "v1"\nkind = "Task{0}"\nplural = "tasks{0}"\nowner = "spec.nodeName"\n'


def check(rig):
    rig.store()
    (rig.dir / "kinds.toml").write_text("".join(map(KIND.format, range(KINDS))))
    rig.put("/registry/pods/a/one", pod("one"))
    for i in range(KINDS):
        rig.put(f"/registry/example.com/tasks{i}/a/one", pod("one"))
    rig.cache(EDGE, "--collections", "kinds.toml", "--edge")
    paths = [*(f"/apis/example.com/v1/tasks{i}" for i in range(KINDS)), "/api/v1/pods"]
    watches, faults = [], []
    for path in paths:
        path += "?fieldSelector=spec.nodeName=n1"
        if not until(lambda: get(EDGE, path)[0] == 200, 20, 1):
            faults.append(f"for 20 s, {path} gives {get(EDGE, path)}")
        watches.append(begin(EDGE, path + "&watch=true"))
    return faults


main(check)
