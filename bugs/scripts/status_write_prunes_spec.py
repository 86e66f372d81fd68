"""Right: a write at /status changes only the status, so a node with `owner-writes = "status"` cannot change the spec that readers get.

The next release of a CRD drops `spec.note`, and gives `spec.replicas` a default. A node then patches the status of its task.
CONTROL=1: the next release only adds an optional field.
"""

from alone import main, need, until
from writing import CONTROL, INTEGER, TASKS, TEXT, Secured, call, members, must, task, task_file


def check(rig):
    secured = Secured(rig, "--node", "n1")
    admin = secured.tls("admin")

    def declare(**fields):
        schema = members(spec=members(node=TEXT, **fields), status=members(phase=TEXT))
        secured.apply(task_file(rig, schema, 'owner = "spec.node"\nowner-writes = "status"'))

    secured.store()
    declare(note=TEXT)
    secured.cache()
    must("POST", TASKS, task("web", spec={"node": "n1", "note": "keep me"}), tls=admin)
    declare(**({"note": TEXT, "replicas": INTEGER} if CONTROL else {"replicas": INTEGER | {"default": 3}}))
    probe = task("probe", spec={"replicas": "x"})
    need(until(lambda: call("POST", f"{TASKS}?dryRun=All", probe, tls=admin)[0] == 422, 30), "the cache did not take the new schema")

    before = must("GET", f"{TASKS}/web", tls=admin)
    must("PATCH", f"{TASKS}/web/status", {"status": {"phase": "Running"}}, tls=secured.tls("node-n1"))
    after = must("GET", f"{TASKS}/web", tls=admin)
    old, new = (f"{it['spec']} at generation {it['metadata']['generation']}" for it in (before, after))
    return [] if after["spec"] == before["spec"] else [f"a node's patch of the status changed the spec from {old} to {new}"]


main(check)
