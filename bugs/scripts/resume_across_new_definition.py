"""A client that lists and then only watches ends up with what a new list gives, or is told "too old".

A changed file is applied, and the caches restart with it, between the list and the resume. Cases (all by default):
  paths     the owner field has moved within the object
  defaults  a field has got a default
  prefix    the kind's keys lie elsewhere
CONTROL=1: the file stays the same.
"""

from alone import *
from informer import apply

KIND = (
    '[[collection]]\ngroup = "example.com"\nversion = "v1"\nkind = "Task"\nplural = "{0}"\nowner = "host"\nselectable = ["status.done"]\n'
)
OLD = 'paths = {{ host = "spec.host" }}\n'
CASES = {
    "paths": ('paths = {{ host = "status.host" }}\n', "host=n1"),
    "defaults": (OLD + 'defaults = {{ "status.done" = "false" }}\n', "status.done=false"),
    "prefix": (OLD + 'prefix = "moved/{0}"\n', "host=n1"),
}


def task(spec, status, **more):
    return json.dumps({"spec": {"host": spec}, "status": {"host": status, **more}})


def listed(port, path):
    status, body = get(port, path)
    need(status == 200, f"a list gave {status} {body[:200]}")
    answer = json.loads(body)
    return {it["metadata"]["name"] for it in answer["items"]}, answer["metadata"]["resourceVersion"]


def check(rig):
    cases = sys.argv[1:] or list(CASES)

    def start(text):
        (rig.dir / "kinds.toml").write_text("".join((KIND + text(case)).format(case) for case in cases))
        apply(rig, "kinds.toml", *["--drop", "prefix.example.com"] * any("prefix" in text(case) for case in cases))
        return [rig.cache(FULL, "--collections", "kinds.toml"), rig.cache(EDGE, "--collections", "kinds.toml", "--edge")]

    rig.store()
    for case in cases:
        rig.put(f"/registry/example.com/{case}/a/one", task("n1", "n2", done=False))
        rig.put(f"/registry/example.com/{case}/a/two", task("n2", "n1"))
        rig.put(f"/registry/moved/{case}/a/three", task("n1", "n1"))
    path = lambda case: f"/apis/example.com/v1/{case}?fieldSelector={CASES[case][1]}"
    caches = start(lambda case: OLD)
    held = {(case, port): listed(port, path(case)) for case in cases for port in (FULL, EDGE)}
    for cache in caches:
        cache.terminate()
        cache.wait()
    start(lambda case: OLD if os.environ.get("CONTROL") == "1" else CASES[case][0])
    for case in cases:
        rig.client("delete", f"/registry/example.com/{case}/a/one")
    faults = []
    for (case, port), (names, revision) in held.items():
        status, body = get(port, path(case) + f"&watch=true&allowWatchBookmarks=true&timeoutSeconds=2&resourceVersion={revision}")
        need(status == 200, f"a resume gave {status}")
        events = [json.loads(line) for line in body.splitlines()]
        if any(it["type"] == "ERROR" and it["object"]["code"] == 410 for it in events):
            continue
        for event in events:
            if event["type"] != "BOOKMARK":
                (names.discard if event["type"] == "DELETED" else names.add)(event["object"]["metadata"]["name"])
        right, _ = listed(port, path(case))
        if names != right:
            faults.append(
                f"{case}, {'edge' if port == EDGE else 'full cache'}: the client holds {sorted(names)}, and a list gives {sorted(right)}"
            )
    return faults


main(check)
