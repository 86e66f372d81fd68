"""Right: objects "keep a dropped field while it is unchanged" (docs/own-platform.md).

The next schema drops `note` from the items of a list with keys. One patch removes the first item, and sets the second one's image.
CONTROL=1 sends those operations as two patches.
"""

from alone import FULL, main, need, until
from writing import CONTROL, JSON_PATCH, TASKS, TEXT, apply, members, must, task, task_file


def check(rig):
    def declare(**more):
        item = members(name=TEXT, image=TEXT, **more) | {"required": ["name"]}
        steps = {"type": "array", "items": item, "x-kubernetes-list-type": "map", "x-kubernetes-list-map-keys": ["name"]}
        apply(rig, task_file(rig, members(spec=members(steps=steps))))

    rig.store()
    declare(note=TEXT)
    rig.cache(FULL)
    spec = {"steps": [{"name": "a", "note": "first"}, {"name": "b", "note": "second"}]}
    must("POST", TASKS, task("web", spec=spec))
    declare()
    probe = task("probe", spec=spec)
    need(until(lambda: must("POST", f"{TASKS}?dryRun=All", probe)["spec"] != spec, 30), "the cache did not take the new schema")

    remove, change = {"op": "remove", "path": "/spec/steps/0"}, {"op": "add", "path": "/spec/steps/0/image", "value": "x"}
    for patch in [[remove], [change]] if CONTROL else [[remove, change]]:
        must("PATCH", f"{TASKS}/web", patch, kind=JSON_PATCH)
    [left] = must("GET", f"{TASKS}/web")["spec"]["steps"]
    return [f"the item has lost its note, which the patch did not name: {left}"] * (left.get("note") != "second")


main(check)
