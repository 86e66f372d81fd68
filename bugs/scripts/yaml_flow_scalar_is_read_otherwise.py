"""Right: a YAML body is stored as kube-apiserver 1.34 stores it, or refused. There `[C:, a]` is two strings, and `.7_` is one.

CONTROL=1 puts them in quotes.
"""

import json

from alone import FULL, main, need
from plain_use import CONTROL, apply, crd, served
from writing import TASKS, call

CASES = [("[C:, a]", "['C:', a]", ["C:", "a"]), (".7_", "'.7_'", ".7_")]


def check(rig):
    rig.store()
    rig.cache(FULL)
    need(apply(rig, crd("Task", "tasks")).returncode == 0, "not declared")
    served(TASKS)
    faults = []
    for nth, (plain, quoted, right) in enumerate(CASES):
        body = f"apiVersion: example.com/v1\nkind: Task\nmetadata: {{name: t{nth}}}\nspec: {quoted if CONTROL else plain}\n"
        status, answer = call("POST", TASKS, body.encode(), kind="application/yaml")
        if status == 201 and (stored := json.loads(answer)["spec"]) != right:
            faults.append(f"{plain} is stored as {json.dumps(stored)}")
    return faults


main(check)
