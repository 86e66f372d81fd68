"""Right: objects "keep an invalid value while it is unchanged" (docs/own-platform.md), so an old item of a list with keys blocks no new one.

The next schema gives the items a required field, and another field with a default. A patch then appends a valid item.
CONTROL=1: that other field has no default.
"""

from alone import FULL, main, need, until
from writing import CONTROL, INTEGER, JSON_PATCH, TASKS, TEXT, apply, call, members, must, task, task_file


def check(rig):
    def declare(item):
        steps = {"type": "array", "items": item, "x-kubernetes-list-type": "map", "x-kubernetes-list-map-keys": ["name"]}
        apply(rig, task_file(rig, members(spec=members(steps=steps))))

    rig.store()
    declare(members(name=TEXT) | {"required": ["name"]})
    rig.cache(FULL)
    spec = {"steps": [{"name": "a"}]}
    must("POST", TASKS, task("web", spec=spec))
    declare(members(name=TEXT, queue=TEXT, retries=INTEGER if CONTROL else INTEGER | {"default": 3}) | {"required": ["name", "queue"]})
    probe = task("probe", spec=spec)
    need(until(lambda: call("POST", f"{TASKS}?dryRun=All", probe)[0] == 422, 30), "the cache did not take the new schema")

    append = [{"op": "add", "path": "/spec/steps/-", "value": {"name": "b", "queue": "fast"}}]
    status, answer = call("PATCH", f"{TASKS}/web", append, kind=JSON_PATCH)
    return [f"appending a valid item gets {status} {answer[:200]!r}"] * (status != 200)


main(check)
