"""Right: "a write gets the schema's defaults", and "a bad value gets a 422" (docs/own-platform.md).

In lists with keys, item x has `limit: null`, which the next schema forbids. One patch gives x a limit, and sets that of y to null.
Where the limit is required, that must get 422. Where it has a default, y must get that. With CONTROL=1 an earlier patch has mended x.
"""

from alone import FULL, main, need, until
from writing import CONTROL, INTEGER, TASKS, TEXT, apply, call, members, must, task, task_file


def check(rig):
    def keyed(limit, *required):
        items = members(name=TEXT, limit=limit) | {"required": ["name", *required]}
        return {"type": "array", "items": items, "x-kubernetes-list-type": "map", "x-kubernetes-list-map-keys": ["name"]}

    def declare(**lists):
        apply(rig, task_file(rig, members(spec=members(**lists))))

    def limits(x, y):
        return [{"name": "x", "limit": x}, {"name": "y", "limit": y}]

    rig.store()
    nullable = keyed(INTEGER | {"nullable": True})
    declare(required=nullable, defaulted=nullable)
    rig.cache(FULL)
    spec = {"required": limits(None, 5), "defaulted": limits(None, 5)}
    need(must("POST", TASKS, task("web", spec=spec))["spec"] == spec, "the nulls were not stored")
    declare(required=keyed(INTEGER, "limit"), defaulted=keyed(INTEGER | {"default": 3}))
    probe = task("probe", spec=spec)
    need(until(lambda: call("POST", f"{TASKS}?dryRun=All", probe)[0] == 422, 20), "the cache did not take the new schema")

    statuses = {}
    for name in spec:
        if CONTROL:
            must("PATCH", f"{TASKS}/web", {"spec": {name: limits(1, 5)}})
        statuses[name] = call("PATCH", f"{TASKS}/web?fieldValidation=Strict", {"spec": {name: limits(1, None)}})[0]
    stored, faults = must("GET", f"{TASKS}/web")["spec"], []
    if statuses["required"] != 422:
        faults.append(f"a null for a required limit got {statuses['required']}, and left {stored['required'][1]}")
    if stored["defaulted"][1].get("limit") != 3:
        faults.append(f"a null for a limit with a default got {statuses['defaulted']}, and left {stored['defaulted'][1]}")
    return faults


main(check)
