"""Right: a deleted record of collections is never replaced by the default ones unasked. `collections apply` refuses that, and a running cache puts it back.

Tasks may be written only by the scheduler. Their record is deleted by mistake, by a `delete --prefix` that is too short, while no cache runs. Then a
cache starts with no --collections. It must not say that a stored task does not exist, nor record that no kind is declared. CONTROL=1 deletes the record
while a cache runs.
"""

from alone import FULL, STORE, get, main, need, until, url
from writing import CONTROL, TASKS, apply, collections_file

KIND = '[[collection]]\ngroup = "example.com"\nversion = "v1"\nkind = "Task"\nplural = "tasks"\nwriters = ["scheduler"]\n'


def check(rig):
    has_record = lambda: "tidemark%collections" in rig.client("get", "--prefix", "--keys-only", "/registry/")
    rig.store()
    apply(rig, collections_file(rig, KIND))
    rig.put("/registry/example.com/tasks/default/t", '{"metadata": {"name": "t"}}')
    if CONTROL:
        cache = rig.cache(FULL)
    rig.client("delete", "--prefix", "/registry/t")
    if CONTROL:
        need(until(has_record, 10), "the running cache does not put the record back")
        rig.kill(cache)
    rig.spawn(FULL, "cache", "--upstream", url(STORE))
    need(until(lambda: get(FULL, "/livez")[0] == 200, 30), "the cache does not start")
    get(FULL, "/api/v1/pods")
    status = get(FULL, f"{TASKS}/t")[0]
    is_dropped = has_record() and "scheduler" not in rig.run("collections", "show", "--endpoints", url(STORE))
    return ["a stored task gets 404"] * (status == 404) + ["the cache has recorded that no kind is declared"] * is_dropped


main(check)
