"""Right: a node learns nothing of another node's object (docs/security.md: Nodes), from any byte count that its certificate may read.

A node writes a right or a wrong guess at 16 characters of another node's password into its own task's status. A controller then lists
the tasks with gzip, as Go's client does from another machine, and a second cache starts. No count may favour the right guess in seven
of eight pairs. CONTROL=1 gives the other task another password.
"""

import random
import re
import string
import time

from alone import FULL, FULL2, STORE, main, need
from plain_settings import CONTROL, Pki, call

TASKS, LEAD = "/apis/example.com/v1/namespaces/default/tasks", "run --database=orders --password="
FILE = (
    '[[collection]]\ngroup = "example.com"\nversion = "v1"\nkind = "Task"\nplural = "tasks"\nowner = "spec.node"\nowner-writes = "status"\n'
)
COUNTS = [(FULL, "tidemark_cache_sent_bytes_total"), (STORE, 'tidemark_etcd_sent_bytes_total{method="Scan"}')]


def letters(count):
    return "".join(random.choices(string.ascii_letters + string.digits, k=count))


def check(rig):
    pki, password = Pki(rig, "--node", "worker-2"), letters(32)
    pki.store()
    need(pki.apply(FILE), "the file is refused")
    # The default does the same for every client that is not on loopback.
    pki.cache("--gzip", "always")
    admin, node = pki.tls("admin"), pki.tls("node-worker-2")
    tasks = [("own", "worker-2", "true"), ("theirs", "worker-1", LEAD + (letters(32) if CONTROL else password))]
    for name, owner, command in tasks + [(f"z{nth}", "worker-3", letters(4000)) for nth in range(40)]:
        task = {"apiVersion": "example.com/v1", "kind": "Task", "metadata": {"name": name}, "spec": {"node": owner, "command": command}}
        need(call("POST", TASKS, task, tls=admin)[0] == 201, "a task was refused")
    need(call("GET", f"{TASKS}/theirs", tls=node)[0] == 403, "the node may get the other task")

    def count(port, name):
        found = re.search(re.escape(name) + r" (\d+)", call("GET", "/metrics", port=port, tls=node)[1].decode())
        return int(found[1]) if found else 0

    def costs(guess):
        patch, merge = {"status": {"note": LEAD + guess + "!"}}, {"Content-Type": "application/merge-patch+json"}
        need(call("PATCH", f"{TASKS}/own/status", patch, tls=node, **merge)[0] == 200, "the node cannot write its status")
        before = [count(*it) for it in COUNTS]
        need(call("GET", TASKS, tls=admin, **{"Accept-Encoding": "gzip"})[0] == 200, "the controller cannot list")
        second = pki.server(FULL2, "cache", "--upstream", f"https://127.0.0.1:{STORE}", *pki.flags("cache"))
        need(call("GET", TASKS, port=FULL2, tls=admin)[0] == 200, "the second cache does not list")
        time.sleep(0.3)
        rig.kill(second)
        return [count(*it) - earlier for it, earlier in zip(COUNTS, before)]

    right, wrong = zip(*((costs(password[:16]), costs(letters(16))) for _ in range(8)))
    faults = []
    for (_, name), rights, wrongs in zip(COUNTS, zip(*right), zip(*wrong)):
        savings = [more - less for less, more in zip(rights, wrongs)]
        seen = f"in eight pairs, the right guess saved {savings} bytes of {name}"
        print(f"  {seen}")
        faults += [seen] * (sum(it >= 5 for it in savings) >= 7)
    return faults


main(check)
