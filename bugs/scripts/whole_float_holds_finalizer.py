"""Right: objects "keep an invalid value while it is unchanged" (docs/own-platform.md), so a controller can remove its finalizer by an update.

A task is written over etcd v3 with `weight: 1.0`, as Python prints a float. The schema requires a field that its spec lacks. A controller reads the
task, and sends it back without the finalizer. CONTROL=1 has a weight of 1.5.
"""

import json

from alone import FULL, STORE, main
from etcdrig import Kv
from writing import CONTROL, TASKS, TEXT, apply, call, members, must, task, task_file


def check(rig):
    rig.store()
    spec = members(weight={"type": "number"}, queue=TEXT)
    apply(rig, task_file(rig, members(spec=spec)))
    stored = task("web", spec={"weight": 1.5 if CONTROL else 1.0})
    stored["metadata"]["finalizers"] = ["example.com/cleanup"]
    Kv(STORE).put("/registry/example.com/tasks/default/web", json.dumps(stored))
    apply(rig, task_file(rig, members(spec=spec | {"required": ["queue"]})))
    rig.cache(FULL)

    must("DELETE", f"{TASKS}/web")
    read = must("GET", f"{TASKS}/web")
    read["metadata"]["finalizers"] = []
    status, answer = call("PUT", f"{TASKS}/web", read)
    return [f"an update that only removes the finalizer gets {status} {answer[:200]!r}"] * (status != 200)


main(check)
