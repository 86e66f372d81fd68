"""Right: after a new schema, objects "keep a dropped field or an invalid value while it is unchanged" (docs/own-platform.md).

The items of a list without keys have `limit: null`, which the next schema forbids. One patch changes another field of the first item.
Both items must keep their null. With CONTROL=1 the patch changes a field beside the list.
"""

from alone import FULL, main, need, until
from writing import CONTROL, INTEGER, JSON_PATCH, TASKS, apply, members, must, task, task_file


def check(rig):
    def declare(limit):
        steps = {"type": "array", "items": members(wait=INTEGER, limit=limit)}
        apply(rig, task_file(rig, members(spec=members(wait=INTEGER, steps=steps))))

    rig.store()
    declare(INTEGER | {"nullable": True})
    rig.cache(FULL)
    spec = {"wait": 1, "steps": [{"wait": 1, "limit": None}, {"wait": 5, "limit": None}]}
    need(must("POST", TASKS, task("web", spec=spec))["spec"] == spec, "the nulls were not stored")
    declare(INTEGER)
    probe = task("probe", spec=spec)
    need(until(lambda: "limit" not in str(must("POST", f"{TASKS}?dryRun=All", probe)), 20), "the cache did not take the new schema")

    patch = [{"op": "replace", "path": "/spec/wait" if CONTROL else "/spec/steps/0/wait", "value": 2}]
    must("PATCH", f"{TASKS}/web", patch, kind=JSON_PATCH)
    steps = must("GET", f"{TASKS}/web")["spec"]["steps"]
    return [f"an item has lost its null: {steps}"] * any("limit" not in it for it in steps)


main(check)
