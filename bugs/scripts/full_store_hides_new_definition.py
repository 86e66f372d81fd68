"""A watch that goes on from before a change of its collection's definition gets 410 (docs/collections.md, Changing a definition).

The store is at its quota while another path for the owner field is applied, and the cache restarts with it. If the store refuses
the change, the old definition must be served on. CONTROL=1: the store has room.
"""

from alone import *
from informer import change_record

KIND = '[[collection]]\ngroup = "example.com"\nversion = "v1"\nkind = "Task"\nplural = "tasks"\nowner = "host"\npaths = {{ host = "{}.host" }}\n'
TASKS = "/apis/example.com/v1/tasks?fieldSelector=host=n1"


def listed():
    status, body = get(FULL, TASKS)
    need(status == 200, f"a list gave {status} {body[:200]}")
    answer = json.loads(body)
    return {it["metadata"]["name"] for it in answer["items"]}, answer["metadata"]["resourceVersion"]


def check(rig):
    def start(path):
        (rig.dir / "kinds.toml").write_text(KIND.format(path))
        return rig.cache(FULL, "--collections", "kinds.toml")

    rig.store("--quota-bytes", "1MiB")
    for name, spec, status in (("one", "n1", "n2"), ("two", "n2", "n1")):
        rig.put(f"/registry/example.com/tasks/a/{name}", json.dumps({"spec": {"host": spec}, "status": {"host": status}}))
    cache = start("spec")
    if os.environ.get("CONTROL") != "1":
        size = 0
        for bit in reversed(range(20)):
            try:
                rig.put("/fill", "x" * (size + (1 << bit)))
                size += 1 << bit
            except RuntimeError as error:
                need("space" in str(error), str(error))
    names, revision = listed()
    cache.terminate()
    cache.wait()
    (rig.dir / "kinds.toml").write_text(KIND.format("status"))
    is_changed = change_record(rig, "apply", "kinds.toml")
    start("status")
    status, body = get(FULL, f"{TASKS}&watch=true&allowWatchBookmarks=true&timeoutSeconds=2&resourceVersion={revision}")
    need(status == 200, f"the resume gave {status} {body[:200]}")
    events = [json.loads(line) for line in body.splitlines()]
    if any(it["type"] == "ERROR" and it["object"]["code"] == 410 for it in events):
        return []
    if not is_changed and listed()[0] == names:
        return []
    return [
        f"the resume got {[it['type'] for it in events]} and no 410: the client holds {sorted(names)}, and a list gives {sorted(listed()[0])}"
    ]


main(check)
