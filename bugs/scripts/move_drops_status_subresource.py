"""Right: "a recorded kind keeps its setting" of the status subresource (docs/collections.md), or `collections move` is refused.

0.6.0 recorded a kind by its names alone, which gave it the subresource. After the upgrade the operator moves to /blue/ by the manual's steps,
with the same file. CONTROL=1 adds `status-subresource = true` to that file first.
"""

import os
import subprocess

from alone import FULL, STORE, get, main, need, until, url
from etcdrig import Kv
from informer import change_record
from writing import CONTROL, TASKS, call, collections_file, must, task

KIND = '[[collection]]\ngroup = "example.com"\nversion = "v1"\nkind = "Task"\nplural = "tasks"\n'
KEY = "example.com/tasks/default/web"


def check(rig):
    rig.store()
    released = os.path.abspath(os.environ["RELEASED_0_6"])
    subprocess.run([released, "collections", "apply", collections_file(rig, KIND), "--endpoints", url(STORE)], cwd=rig.dir, check=True)
    cache = rig.cache(FULL)
    must("POST", TASKS, task("web", spec={}))
    must("PATCH", f"{TASKS}/web/status", {"status": {"phase": "Running"}})

    file = collections_file(rig, KIND + "status-subresource = true\n" * CONTROL)
    need(change_record(rig, "apply", file, "--prefix", "/blue/", "--tenant", "/blue/"), "the file was refused")
    rig.kill(cache)
    Kv(STORE).put(f"/blue/{KEY}", Kv(STORE).call("KV/Range", f1=f"/registry/{KEY}")[2, 5])
    if not change_record(rig, "move", "--from", "/registry/", "--to", "/blue/"):
        need(not CONTROL, "the move was refused")
        return []
    rig.cache(FULL, "--prefix", "/blue/")
    need(until(lambda: get(FULL, f"{TASKS}/web")[0] == 200, 30), "the copy is not served")

    status = call("PATCH", f"{TASKS}/web/status", {"status": {"phase": "Done"}})[0]
    update = task("web", spec={"replicas": 2}) | {"metadata": must("GET", f"{TASKS}/web")["metadata"]}
    is_erased = "status" not in must("PUT", f"{TASKS}/web", update)
    return [f"after the move a patch of the status gets {status}"] * (status != 200) + [
        "an update of the spec erases the status"
    ] * is_erased


main(check)
