"""Right: after a move, `collections apply FILE` without --prefix is refused and changes nothing, even if the old copy has been deleted.

The clients move from /registry/ to /blue/, the old copy is deleted, and the operator applies the file with the command that he has always used.
The right cache must survive a restart, and one with the old flags must go on refusing. CONTROL=1 keeps the old copy.
"""

from alone import FULL, FULL2, STORE, get, main, need, pod, until, url
from etcdrig import names
from plain_use import CONTROL, attempt
from writing import collections_file


def check(rig):
    file = collections_file(rig, '[[collection]]\nplural = "endpoints"\n')
    rig.store()
    rig.put("/registry/pods/default/web", pod("web"))
    for prefix in ("/registry/", "/blue/"):
        rig.run("collections", "apply", file, "--prefix", prefix, "--tenant", prefix, "--endpoints", url(STORE))
    rig.cache(FULL)
    rig.client("put", "--force", "/blue/pods/default/web", rig.client("get", "/registry/pods/default/web").strip())
    rig.run("collections", "move", "--from", "/registry/", "--to", "/blue/", "--endpoints", url(STORE))
    right = rig.cache(FULL2, "--prefix", "/blue/")
    need(until(lambda: get(FULL, "/api/v1/pods")[0] == 429, 10), "the old cache does not refuse")
    if not CONTROL:
        rig.client("delete", "--prefix", "/registry/")

    applied = attempt(rig, "collections", "apply", file)
    print(" ", (applied.stdout + applied.stderr).strip())
    rig.put("/registry/leases/nodes/n1", '{"metadata": {"name": "n1"}, "spec": {}}')
    rig.kill(right)
    rig.spawn(FULL2, "cache", "--upstream", url(STORE), "--prefix", "/blue/")
    faults = []
    if not until(lambda: names(FULL2) == ["web"], 10, 0.3):
        faults.append(f"the right cache answers {get(FULL2, '/api/v1/pods')}")
    if until(lambda: names(FULL) == [], 3, 0.3):
        faults.append("the old cache lists no pods")
    return faults


main(check)
