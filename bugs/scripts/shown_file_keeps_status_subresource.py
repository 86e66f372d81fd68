"""Right: `collections show` prints the collections "as a file", and `apply` replaces them with a file's. So a saved output undoes a change.

A CRD has no status subresource. The operator saves what `show` prints, applies a CRD that has one, and goes back to the saved file.
A write of the status in the object must then be stored again. With CONTROL=1 the operator goes back with the first CRD.
"""

from alone import FULL, STORE, main, need, url
from writing import CONTROL, TASKS, TEXT, apply, collections_file, members, must, task, task_file

SCHEMA = members(status=members(phase=TEXT))


def check(rig):
    def is_status_stored(name: str) -> bool:
        cache = rig.cache(FULL)
        must("POST", f"{TASKS}?fieldValidation=Strict", task(name, status={"phase": "New"}))
        must("PATCH", f"{TASKS}/{name}?fieldValidation=Strict", {"status": {"phase": "Done"}})
        stored = must("GET", f"{TASKS}/{name}")
        rig.kill(cache)
        return stored.get("status") == {"phase": "Done"}

    rig.store()
    apply(rig, task_file(rig, SCHEMA, subresources={}))
    need(is_status_stored("before"), "the status is not stored at first")
    saved = rig.run("collections", "show", "--endpoints", url(STORE))
    apply(rig, task_file(rig, SCHEMA))
    file = task_file(rig, SCHEMA, subresources={}) if CONTROL else collections_file(rig, saved)
    said = rig.run("collections", "apply", file, "--endpoints", url(STORE)).strip()
    return [] if is_status_stored("after") else [f"applying the saved file says {said!r}, and confirmed writes of the status are dropped"]


main(check)
