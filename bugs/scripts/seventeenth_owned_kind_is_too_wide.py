"""An edge serves one node's few objects of every kind that may be declared, and one kind too many is refused by name.

Sixteen kinds with an owner are declared beside pods, with one small object each. If the edge refuses to start, one kind is taken out.
A node then watches its own objects of all of them.
"""

from alone import *

KIND = '[[collection]]\ngroup = "example.com"\nversion = "v1"\nkind = "Task{0}"\nplural = "tasks{0}"\nowner = "spec.nodeName"\n'


def check(rig):
    def start_edge(kinds):
        (rig.dir / "kinds.toml").write_text("".join(map(KIND.format, range(kinds))))
        edge = rig.spawn(EDGE, "cache", "--upstream", url(STORE), "--collections", "kinds.toml", "--edge")
        need(until(lambda: edge.poll() is not None or get(EDGE, "/readyz")[0] == 200, 60), "the edge neither serves nor exits")
        return edge.poll() is None

    rig.store()
    kinds, watches, faults = 16, [], []
    rig.put("/registry/pods/a/one", pod("one"))
    for i in range(kinds):
        rig.put(f"/registry/example.com/tasks{i}/a/one", pod("one"))
    if not start_edge(kinds):
        faults += ["the refusal does not name the limit"] * ("at most 16" not in (rig.dir / f"{EDGE}.log").read_text())
        kinds -= 1
        need(start_edge(kinds), "fifteen kinds are refused too")
    for path in [*(f"/apis/example.com/v1/tasks{i}" for i in range(kinds)), "/api/v1/pods"]:
        path += "?fieldSelector=spec.nodeName=n1"
        if not until(lambda: b'"one"' in get(EDGE, path)[1], 20, 1):
            faults.append(f"for 20 s, {path} gives {get(EDGE, path)}")
        watches.append(begin(EDGE, path + "&watch=true"))
    return faults


main(check)
