"""A client that lists and then only watches ends up with what a new list gives, or is refused.

The collections are changed, and the store is restored from a backup that knows only the old ones. The second cache is paused meanwhile,
so that the first is the first to read the record. A client lists at the second and resumes at the first. CONTROL=1: the store only restarts.
"""

from alone import *
from informer import apply, faults_of_resume, listed

KIND = '[[collection]]\ngroup = "example.com"\nversion = "v1"\nkind = "Task"\nplural = "tasks"\nowner = "host"\npaths = {{ host = "{}.host" }}\n'
TASKS = "/apis/example.com/v1/tasks?fieldSelector=host=n1"


def check(rig):
    store = rig.store()
    for part in ("spec", "status"):
        (rig.dir / f"{part}.toml").write_text(KIND.format(part))
    for name, spec, status in (("one", "n1", "n2"), ("two", "n2", "n1")):
        rig.put(f"/registry/example.com/tasks/a/{name}", json.dumps({"spec": {"host": spec}, "status": {"host": status}}))
    first = rig.cache(FULL, "--collections", "spec.toml")
    rig.client("backup", "copy")
    apply(rig, "status.toml")
    second = rig.cache(FULL2, "--collections", "status.toml")
    need(listed(FULL2, TASKS)[0] == {"two"}, "the second cache does not serve the change")
    second.send_signal(signal.SIGSTOP)
    rig.kill(store)
    if os.environ.get("CONTROL") != "1":
        shutil.rmtree(rig.dir / "store")
        rig.run("restore", "copy", "--data-dir", "store", "--members", f"store-1={url(STORE)}")
    rig.store()
    need(until(lambda: listed(FULL, TASKS), 30), "the first cache lists nothing")
    time.sleep(3.5 * (os.environ.get("CONTROL") != "1"))
    first.send_signal(signal.SIGSTOP)
    second.send_signal(signal.SIGCONT)
    held = until(lambda: listed(FULL2, TASKS), 30)
    need(held, "the second cache lists nothing")
    first.send_signal(signal.SIGCONT)
    return faults_of_resume("after the restore", FULL, TASKS, held)


main(check)
