"""Caches that differ in --tenant do not take each other's prefix for a change of definition.

The tenants are /team/a/ and /team_a/, and declare the same kind. CONTROL=1: the second is /team-a/.
"""

from alone import *
from informer import listed

TASKS = "/tenants/team/a/apis/e.com/v1/tasks?limit=0"


def check(rig):
    rig.store()
    (rig.dir / "k.toml").write_text('[[collection]]\ngroup="e.com"\nversion="v1"\nkind="Task"\nplural="tasks"\n')
    for port, root in ((FULL, "/team/a/"), (FULL2, "/team-a/" if os.environ.get("CONTROL") == "1" else "/team_a/")):
        rig.put(f"{root}e.com/tasks/a/x", "{}")
        rig.cache(port, "--prefix", root, "--collections", "k.toml", "--tenant", root)
    time.sleep(7)
    body = get(FULL, f"{TASKS}&watch=1&timeoutSeconds=1&resourceVersion={listed(FULL, TASKS)[1]}")[1]
    return [f"a watch from a fresh list fails: {json.loads(body)['object']['message']}"] if b'"ERROR"' in body else []


main(check)
