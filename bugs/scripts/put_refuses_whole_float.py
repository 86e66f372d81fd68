"""Right: `tidemark put` follows the rules of a write over HTTP, which stores `3.0` in an integer's place as `3`.

Python writes the result of a division in that way. CONTROL=1 writes `3`.
"""

import json

from alone import FULL, main
from writing import CONTROL, INTEGER, TASKS, apply, members, must, task, task_file

SPEC = {"replicas": 3 if CONTROL else 6 / 2}


def check(rig):
    rig.store()
    apply(rig, task_file(rig, members(spec=members(replicas=INTEGER))))
    rig.cache(FULL)
    must("POST", TASKS, task("posted", spec=SPEC))
    try:
        rig.put("/registry/example.com/tasks/default/put", json.dumps(task("put", spec=SPEC)))
    except RuntimeError as error:
        return [str(error).strip()]
    stored = must("GET", f"{TASKS}/put")["spec"]["replicas"]
    return [] if repr(stored) == "3" else [f"it is stored as {stored}"]


main(check)
