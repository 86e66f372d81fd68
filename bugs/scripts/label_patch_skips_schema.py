"""Right: a value that the schema forbids gets 422, or `collections apply` refuses the rule as one that it cannot check (docs/own-platform.md).

The schema allows only one value for labels. A patch sets another, and changes nothing else. CONTROL=1 changes the spec in the same patch.
"""

from alone import FULL, main, need
from informer import change_record
from writing import CONTROL, TASKS, TEXT, call, members, must, task, task_file


def check(rig):
    rig.store()
    labels = {"type": "object", "additionalProperties": TEXT | {"enum": ["good"]}}
    if not change_record(rig, "apply", task_file(rig, members(spec=members(image=TEXT), metadata=members(labels=labels)))):
        return []
    rig.cache(FULL)
    must("POST", TASKS, task("web", spec={"image": "a"}))
    bad = {"labels": {"tier": "bad"}}
    need(call("POST", TASKS, task("other") | {"metadata": {"name": "other", **bad}})[0] == 422, "a create is not checked either")
    status = call("PATCH", f"{TASKS}/web", {"metadata": bad, "spec": {"image": "b" if CONTROL else "a"}})[0]
    return [f"a label that a create may not have is patched in with {status}"] * (status != 422)


main(check)
