"""Right: after a new schema, objects "keep a dropped field or an invalid value while it is unchanged" (docs/own-platform.md).

An item of a list without keys has a `file` and `url: null`. The next schema forbids the null, and wants one of the two.
A patch of another item, and one that appends a valid item, must pass, as at kube-apiserver. With CONTROL=1 the item has no null.
"""

from alone import FULL, main, need, until
from writing import CONTROL, JSON_PATCH, TASKS, TEXT, apply, call, members, must, task, task_file


def check(rig):
    def declare(source):
        apply(rig, task_file(rig, members(spec=members(sources={"type": "array", "items": source}))))

    rig.store()
    declare(members(file=TEXT, url=TEXT | {"nullable": True}))
    rig.cache(FULL)
    spec = {"sources": [{"file": "a"} if CONTROL else {"file": "a", "url": None}, {"file": "b"}]}
    need(must("POST", TASKS, task("web", spec=spec))["spec"] == spec, "the sources were not stored as sent")
    declare(members(file=TEXT, url=TEXT) | {"oneOf": [{"required": ["file"]}, {"required": ["url"]}]})
    probe = task("probe", spec={"sources": [{}]})
    need(until(lambda: call("POST", f"{TASKS}?dryRun=All", probe)[0] == 422, 20), "the cache did not take the new schema")
    # The same list is valid in a new object.
    must("POST", TASKS, task("twin", spec=spec))

    faults = []
    for op, path, value in (("replace", "/spec/sources/1/file", "c"), ("add", "/spec/sources/-", {"file": "d"})):
        status, answer = call("PATCH", f"{TASKS}/web", [{"op": op, "path": path, "value": value}], kind=JSON_PATCH)
        if status != 200:
            faults.append(f"{op} at {path} got {status} {answer[:330]!r}")
    return faults


main(check)
