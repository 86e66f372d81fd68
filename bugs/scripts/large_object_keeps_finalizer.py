"""Right: an object that a delete has marked can lose its finalizer, and is then gone.

A task of 1.2 MB with 150,000 small maps is in the store, as from the etcd port or from 0.6.0. It is deleted, and its controller
patches the finalizer away. CONTROL=1 gives it 1,000 maps.
"""

import json

from alone import FULL, STORE, main, need
from etcdrig import Kv
from writing import CONTROL, INTEGER, TASKS, apply, call, members, task_file


def check(rig):
    rig.store()
    apply(rig, task_file(rig, members(spec=members(rows={"type": "array", "items": members(a=INTEGER)}))))
    rig.cache(FULL)
    stored = {"metadata": {"finalizers": ["a/b"]}, "spec": {"rows": [{"a": 1}] * (1000 if CONTROL else 150_000)}}
    Kv(STORE).put("/registry/example.com/tasks/default/web", json.dumps(stored, separators=(",", ":")))
    need(call("DELETE", f"{TASKS}/web")[0] == 200, "the task was not marked")
    status, body = call("PATCH", f"{TASKS}/web", {"metadata": {"finalizers": None}})
    return [] if call("GET", f"{TASKS}/web")[0] == 404 else [f"removing the finalizer gives {status} {body[:200]!r}"]


main(check)
