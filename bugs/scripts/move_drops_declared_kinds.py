"""Right: `collections move` is refused, or the clients still get their kinds. `apply` would not drop a kind unasked, or one with writers.

/registry/ declares tasks, with `writers`. All keys are copied to /blue/, and the operator looks at the copy through a cache with
`--tenant /blue/`, which is stopped before the move. CONTROL=1 leaves that look out.
"""

from alone import FULL, STORE, get, main, need, pod, until, url
from etcdrig import Kv
from informer import change_record
from writing import CONTROL, TASKS, apply, collections_file

KIND = '[[collection]]\ngroup = "example.com"\nversion = "v1"\nkind = "Task"\nplural = "tasks"\nwriters = ["scheduler"]\n'


def check(rig):
    def serve_copy(*flags, root=""):
        cache = rig.cache(FULL, "--prefix", "/blue/", *flags)
        need(until(lambda: get(FULL, f"{root}/api/v1/pods")[0] == 200, 30), "the copy is not served")
        return cache

    rig.store()
    apply(rig, collections_file(rig, KIND))
    for prefix in ("/registry/", "/blue/"):
        Kv(STORE).put_all([(f"{prefix}pods/default/a", pod("a")), (f"{prefix}example.com/tasks/default/web", '{"spec":{}}')])
    if not CONTROL:
        cache = serve_copy("--tenant", "/blue/", root="/tenants/blue")
        need(until(lambda: change_record(rig, "show", "--prefix", "/blue/"), 30), "the cache made no record")
        rig.kill(cache)
    if not change_record(rig, "move", "--from", "/registry/", "--to", "/blue/"):
        need(not CONTROL, "the move was refused")
        return []
    serve_copy()
    status = get(FULL, f"{TASKS}/web")[0]
    faults = [f"after a move that only said 'moved', a get of a copied task gives {status}"] * (status != 200)
    return faults + ["its `writers` are gone"] * (
        "scheduler" not in rig.run("collections", "show", "--prefix", "/blue/", "--endpoints", url(STORE))
    )


main(check)
