"""A client that lists and then only watches ends up with what a new list gives, or is told "too old" (collections.md: Changing a definition).

A field is given another path. A cache with the old file is paused meanwhile, and while one with the new file starts.
It wakes and serves a consistent list, and the client then watches from that at the new cache. CONTROL=1: it is not paused.
"""

from alone import *
from informer import apply

KIND = '[[collection]]\ngroup = "example.com"\nversion = "v1"\nkind = "Task"\nplural = "tasks"\nowner = "host"\npaths = {{ host = "{}.host" }}\n'
PATH = "/apis/example.com/v1/tasks?fieldSelector=host=n1"


def listed(port):
    status, body = until(lambda: (it := get(port, PATH))[0] == 200 and it, 15, 0.01) or get(port, PATH)
    need(status == 200, f"a list gave {status} {body[:200]}")
    answer = json.loads(body)
    return {it["metadata"]["name"] for it in answer["items"]}, answer["metadata"]["resourceVersion"]


def check(rig):
    rig.store()
    for part in ("spec", "status"):
        (rig.dir / f"{part}.toml").write_text(KIND.format(part))
    for name, spec, status in (("one", "n1", "n2"), ("two", "n2", "n1")):
        rig.put(f"/registry/example.com/tasks/a/{name}", json.dumps({"spec": {"host": spec}, "status": {"host": status}}))
    old = rig.cache(FULL, "--collections", "spec.toml")
    listed(FULL)
    if os.environ.get("CONTROL") != "1":
        old.send_signal(signal.SIGSTOP)
    apply(rig, "status.toml")
    rig.cache(FULL2, "--collections", "status.toml")
    listed(FULL2)
    time.sleep(1.2)
    old.send_signal(signal.SIGCONT)
    names, revision = listed(FULL)
    with begin(FULL2, PATH + f"&watch=true&allowWatchBookmarks=true&timeoutSeconds=12&resourceVersion={revision}") as watch:
        need(watch.status == 200, f"a resume gave {watch.status}")
        rig.client("delete", "/registry/example.com/tasks/a/one")
        events = [json.loads(line) for line in watch.read().splitlines()]
    print([(it["type"], it["object"].get("code")) for it in events])
    if any(it["type"] == "ERROR" and it["object"]["code"] == 410 for it in events):
        return []
    for event in events:
        if event["type"] != "BOOKMARK":
            (names.discard if event["type"] == "DELETED" else names.add)(event["object"]["metadata"]["name"])
    right, _ = listed(FULL2)
    return [f"after 12 s of watching, the client holds {sorted(names)}, which is deleted, and a list gives {sorted(right)}"] * (
        names != right
    )


main(check)
