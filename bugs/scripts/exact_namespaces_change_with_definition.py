"""Right: two exact lists of namespaces at one revision are equal, unless the second is refused as "too old".

The store has a task in the namespace `batch`. Between the two lists, `tidemark collections apply` declares tasks.
CONTROL=1: tasks are declared before the first list, and the second file only gives them a short name.
"""

from alone import *
from informer import apply

KIND = '[[collection]]\ngroup = "example.com"\nversion = "v1"\nkind = "Task"\nplural = "tasks"\n'


def exact(plural, revision):
    status, body = get(FULL, f"/api/v1/{plural}?resourceVersion={revision}&resourceVersionMatch=Exact")
    need(status in (200, 410), f"a list gave {status} {body[:200]}")
    return [it["metadata"]["name"] for it in json.loads(body)["items"]] if status == 200 else None


def check(rig):
    def declare(text):
        (rig.dir / "kinds.toml").write_text(text)
        apply(rig, "kinds.toml")

    rig.store()
    rig.put("/registry/example.com/tasks/batch/t", json.dumps({"spec": {}}))
    if os.environ.get("CONTROL") == "1":
        declare(KIND)
    revision = rig.put("/registry/pods/default/p", pod("p"))
    rig.cache(FULL)
    need(before := exact("namespaces", revision), "the first list was refused")
    declare(KIND + 'short-names = ["tk"]\n')
    need(until(lambda: get(FULL, "/apis/example.com/v1/tasks")[0] == 200, 30), "tasks are not served")
    need(until(lambda: get(FULL, "/api/v1/namespaces")[0] == 200, 30), "namespaces are not served")
    need(exact("pods", revision), "the cache does not reach back to the revision")
    after = exact("namespaces", revision)
    return [f"at revision {revision} there were {before}, and now there are {after}"] * (after not in (None, before))


main(check)
