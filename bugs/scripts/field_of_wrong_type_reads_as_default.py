"""A default or a fallback stands in only for a field that is absent or empty, not for one that holds a list or an object.

A task has `spec.host = ["n2"]` and `status.done = {"at": 1}`. It must not be listed as n1's, nor as not done.
A 500 that names it is right too. CONTROL=1: those fields hold "n2" and true.
"""

from alone import *

KIND = """[[collection]]
group = "example.com"
version = "v1"
kind = "Task"
plural = "tasks"
owner = "spec.host"
selectable = ["spec.wish", "status.done"]
fallbacks = { "spec.host" = "spec.wish" }
defaults = { "status.done" = "false" }
"""


def check(rig):
    host, done = ("n2", True) if os.environ.get("CONTROL") == "1" else (["n2"], {"at": 1})
    (rig.dir / "kinds.toml").write_text(KIND)
    rig.store()
    rig.put("/registry/example.com/tasks/a/t1", json.dumps({"spec": {"host": host, "wish": "n1"}, "status": {"done": done}}))
    rig.cache(FULL, "--collections", "kinds.toml")
    answers = {it: get(FULL, f"/apis/example.com/v1/tasks?fieldSelector={it}") for it in ("spec.host=n1", "status.done=false")}
    need(all(status in (200, 500) for status, _ in answers.values()), f"the lists gave {answers}")
    return [f"{it} selects it" for it, (status, body) in answers.items() if status == 200 and json.loads(body)["items"]]


main(check)
