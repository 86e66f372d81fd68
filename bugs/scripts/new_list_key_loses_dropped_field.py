"""Right: after a new schema, objects "keep a dropped field or an invalid value while it is unchanged" (docs/own-platform.md).

The next schema drops `note` from the items of a list, and gives the list the key `name`. Patches then change one other member of an item
in its place: they give it its first name, rename it, or change the port of one that has no name. Each `note` must stay.
With CONTROL=1 the list gets no key.
"""

from alone import FULL, main, need, until
from writing import CONTROL, INTEGER, JSON_PATCH, TASKS, TEXT, apply, members, must, task, task_file

KEYS = {} if CONTROL else {"x-kubernetes-list-type": "map", "x-kubernetes-list-map-keys": ["name"]}
CASES = {
    "named": ([{"port": 80, "note": "a"}], "name", "web"),
    "renamed": ([{"name": "www", "port": 80, "note": "a"}], "name", "web"),
    "changed": ([{"port": 80, "note": "a"}, {"port": 443, "note": "b"}], "port", 8080),
}


def check(rig):
    def declare(item, keys):
        apply(rig, task_file(rig, members(spec=members(ports={"type": "array", "items": item} | keys))))

    rig.store()
    declare(members(name=TEXT, port=INTEGER, note=TEXT), {})
    rig.cache(FULL)
    for name, (ports, _, _) in CASES.items():
        must("POST", TASKS, task(name, spec={"ports": ports}))
    declare(members(name=TEXT | {"default": "main"}, port=INTEGER), KEYS)
    probe = task("probe", spec={"ports": [{"note": "a"}]})
    need(until(lambda: "note" not in str(must("POST", f"{TASKS}?dryRun=All", probe)), 30), "the cache did not take the new schema")

    faults = []
    for name, (_, member, value) in CASES.items():
        must("PATCH", f"{TASKS}/{name}", [{"op": "add", "path": f"/spec/ports/0/{member}", "value": value}], kind=JSON_PATCH)
        item = must("GET", f"{TASKS}/{name}")["spec"]["ports"][0]
        faults += [f"the item that was {name} has lost its note: {item}"] * ("note" not in item)
    return faults


main(check)
