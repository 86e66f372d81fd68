"""Right: a JSON patch works on the object that a get has just shown, or is refused.

The next release of a CRD renames `spec.picture` to `spec.image`. A get still shows the old field, so the user copies it to the new one,
in a patch that also tests the resourceVersion. CONTROL=1 keeps the old field in the CRD.
"""

from alone import FULL, main, need, until
from writing import CONTROL, JSON_PATCH, TASKS, TEXT, apply, call, members, must, task, task_file


def check(rig):
    rig.store()
    apply(rig, task_file(rig, members(spec=members(picture=TEXT))))
    rig.cache(FULL)
    must("POST", TASKS, task("web", spec={"picture": "nginx"}))
    apply(rig, task_file(rig, members(spec=members(image=TEXT, picture=TEXT) if CONTROL else members(image=TEXT))))
    probe = task("probe", spec={"image": 1})
    need(until(lambda: call("POST", f"{TASKS}?dryRun=All", probe)[0] == 422, 30), "the cache did not take the new schema")

    before = must("GET", f"{TASKS}/web")
    if "picture" not in before["spec"]:
        return []
    patch = [
        {"op": "test", "path": "/metadata/resourceVersion", "value": before["metadata"]["resourceVersion"]},
        {"op": "copy", "from": "/spec/picture", "path": "/spec/image"},
    ]
    status, _ = call("PATCH", f"{TASKS}/web?fieldValidation=Strict", patch, kind=JSON_PATCH)
    after = must("GET", f"{TASKS}/web")["spec"]
    is_right = after.get("image") == "nginx" if status == 200 else after == before["spec"]
    return [] if is_right else [f"copying spec.picture to spec.image gave {status}, and the spec went from {before['spec']} to {after}"]


main(check)
