"""Right: `kubectl apply` works on an object that predates its schema, as on kube-apiserver.

A task's status has a note, and the next release of its CRD drops that field. The user then applies the task with another image.
CONTROL=1 keeps the field in the CRD.
"""

import json

from alone import FULL, main, need, until
from plain_use import kubectl
from writing import CONTROL, TASKS, TEXT, apply, call, members, must, task, task_file


def check(rig):
    def apply_task(image: str):
        (rig.dir / "web.json").write_text(json.dumps(task("web", spec={"image": image})))
        return kubectl(rig, "apply", "-f", "web.json")

    rig.store()
    apply(rig, task_file(rig, members(spec=members(image=TEXT), status=members(phase=TEXT, note=TEXT))))
    rig.cache(FULL)
    need((first := apply_task("one")).returncode == 0, f"the first apply failed: {first.stderr}")
    must("PATCH", f"{TASKS}/web/status", {"status": {"phase": "Running", "note": "pulled"}})

    status = members(phase=TEXT, note=TEXT) if CONTROL else members(phase=TEXT)
    apply(rig, task_file(rig, members(spec=members(image=TEXT, queue=TEXT), status=status)))
    probe = task("probe", spec={"queue": 1})
    need(until(lambda: call("POST", f"{TASKS}?dryRun=All", probe)[0] == 422, 30), "the cache did not take the new schema")

    second = apply_task("two")
    return [] if must("GET", f"{TASKS}/web")["spec"]["image"] == "two" else [f"`kubectl apply` fails: {second.stderr.strip()[-200:]}"]


main(check)
