"""Right: after a new schema, objects "keep a dropped field or an invalid value while it is unchanged" (docs/own-platform.md).

The next schema drops `note` from the items of a list without keys. One patch removes the first item and changes the port of the second,
whose `note` must stay. With CONTROL=1 the two steps are two patches.
"""

from alone import FULL, main, need, until
from writing import CONTROL, INTEGER, JSON_PATCH, TASKS, TEXT, apply, members, must, task, task_file


def check(rig):
    def declare(item):
        apply(rig, task_file(rig, members(spec=members(ports={"type": "array", "items": item}))))

    rig.store()
    declare(members(port=INTEGER, note=TEXT))
    rig.cache(FULL)
    spec = {"ports": [{"port": 80, "note": "a"}, {"port": 443, "note": "b"}]}
    must("POST", TASKS, task("web", spec=spec))
    declare(members(port=INTEGER))
    probe = task("probe", spec=spec)
    need(until(lambda: "note" not in str(must("POST", f"{TASKS}?dryRun=All", probe)), 30), "the cache did not take the new schema")

    steps = [{"op": "remove", "path": "/spec/ports/0"}, {"op": "replace", "path": "/spec/ports/0/port", "value": 8443}]
    for patch in [[step] for step in steps] if CONTROL else [steps]:
        must("PATCH", f"{TASKS}/web", patch, kind=JSON_PATCH)
    item = must("GET", f"{TASKS}/web")["spec"]["ports"][0]
    return [f"the item has lost its note: {item}"] * ("note" not in item)


main(check)
