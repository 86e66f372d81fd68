"""Right: a writer may revoke a lease if it may write all of its keys (docs/security.md: Leases).

A cache has a `--collections` file in which tasks name their writer, and the store's record says the same. The administrator then applies
a file with one more kind. At the cache's etcd port another writer revokes its own lease, which holds one key outside any collection.
That must succeed. CONTROL=1 adds no kind.
"""

import time

from alone import FULL, main, need, until
from callers import CONTROL, TASK_KIND, Callers
from etcdrig import SIDE

KINDS = TASK_KIND + 'writers = ["scheduler"]\n'


def check(rig):
    def revoke():
        granted, said = callers.etcdctl("app", SIDE, "lease", "grant", "600")
        need(granted, said)
        lease = said.split()[1]
        need(callers.etcdctl("app", SIDE, "put", "/locks/mine", "x", "--lease", lease)[0], "the writer cannot write")
        return callers.etcdctl("app", SIDE, "lease", "revoke", lease)

    callers = Callers(rig, "--writer", "app")
    callers.store()
    callers.apply(KINDS)
    callers.cache(FULL, "--etcd-listen", f"127.0.0.1:{SIDE}", "--collections", "kinds.toml")
    need(until(lambda: revoke()[0], 10), "the writer cannot revoke at first")
    callers.apply(KINDS + ("" if CONTROL else TASK_KIND.replace("Task", "Note").replace("tasks", "notes")))
    time.sleep(2)
    return [] if until(lambda: revoke()[0], 10, 1) else [f"after a kind was added, a writer cannot revoke its own lease: {revoke()[1]}"]


main(check)
