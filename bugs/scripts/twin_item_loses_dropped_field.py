"""Right: after a new schema, objects "keep a dropped field or an invalid value while it is unchanged" (docs/own-platform.md).

The next schema drops `note` from the items of a list without keys. Two of its three items are equal. One patch removes the first item and
changes one of the two, whose `note` must stay. With CONTROL=1 the two differ.
"""

from alone import FULL, main, need, until
from writing import CONTROL, INTEGER, JSON_PATCH, TASKS, TEXT, apply, members, must, task, task_file


def check(rig):
    def declare(item):
        apply(rig, task_file(rig, members(spec=members(steps={"type": "array", "items": item}))))

    rig.store()
    declare(members(wait=INTEGER, note=TEXT))
    rig.cache(FULL)
    spec = {"steps": [{"wait": 1, "note": "start"}, {"wait": 5, "note": "retry"}, {"wait": 5 + CONTROL, "note": "retry"}]}
    must("POST", TASKS, task("web", spec=spec))
    declare(members(wait=INTEGER))
    probe = task("probe", spec=spec)
    need(until(lambda: "note" not in str(must("POST", f"{TASKS}?dryRun=All", probe)), 20), "the cache did not take the new schema")

    patch = [{"op": "remove", "path": "/spec/steps/0"}, {"op": "replace", "path": "/spec/steps/0/wait", "value": 2}]
    must("PATCH", f"{TASKS}/web", patch, kind=JSON_PATCH)
    item = must("GET", f"{TASKS}/web")["spec"]["steps"][0]
    return [f"the item has lost its note: {item}"] * ("note" not in item)


main(check)
