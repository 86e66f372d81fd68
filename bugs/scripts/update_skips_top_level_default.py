"""Right: "a write adds new defaults inside the maps and lists that it changes" (docs/own-platform.md), and the object is such a map.

A kind has its fields at the top level, as a StorageClass does. Its next schema adds `retries`, which is required and has a default. A client then
changes the field beside it, by a patch and by an update. CONTROL=1 has both fields under `spec`.
"""

from alone import FULL, main, need, until
from writing import CONTROL, INTEGER, TASKS, TEXT, apply, members, must, task, task_file


def check(rig):
    def declare(schema):
        apply(rig, task_file(rig, members(spec=schema) if CONTROL else schema))

    def body(image):
        return {"spec": {"image": image}} if CONTROL else {"image": image}

    def has_default(answer):
        return answer.get("spec", answer).get("retries") == 3

    rig.store()
    declare(members(image=TEXT))
    rig.cache(FULL)
    must("POST", TASKS, task("web", **body("a")))
    declare(members(image=TEXT, retries=INTEGER | {"default": 3}) | {"required": ["retries"]})
    probe = task("probe", **body("a"))
    need(until(lambda: has_default(must("POST", f"{TASKS}?dryRun=All", probe)), 30), "the cache did not take the new schema")

    patched = must("PATCH", f"{TASKS}/web", body("b"))
    updated = must("PUT", f"{TASKS}/web", task("web", **body("c")) | {"metadata": patched["metadata"]})
    answers = {"a patch": patched, "an update": updated}
    return [f"{name} stored the object without the required default" for name, it in answers.items() if not has_default(it)]


main(check)
