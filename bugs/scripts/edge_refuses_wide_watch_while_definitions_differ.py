"""Right: while caches with two files run, a watch goes on from a list.

The operator changes a field's path, and has restarted the full cache but not yet another. A client lists at an edge, which passes the
read on, and watches from that list on the same connection. CONTROL=1 gives the edge room for the kind, so that it answers itself.
"""

import http.client
import os
import time

from alone import EDGE
from etcdrig import *
from informer import apply

TASKS = "/apis/e.com/v1/tasks?fieldSelector=spec.queue%3Dfast"


def declare(rig, path):
    text = '[[collection]]\ngroup="e.com"\nversion="v1"\nkind="Task"\nplural="tasks"\nselectable=["spec.queue"]\n'
    (rig.dir / f"{path}.toml").write_text(f'{text}paths={{"spec.queue"="spec.{path}"}}\n')
    return "--collections", f"{path}.toml"


def check(rig):
    rig.store()
    for i in range(10):
        spec = {"old": "slow", "new": "slow", "pad": os.urandom(100_000).hex()}
        Kv(STORE).put(f"/registry/e.com/tasks/d/t{i}", json.dumps({"metadata": {"name": f"t{i}"}, "spec": spec}))
    rig.cache(FULL2, *declare(rig, "old"))
    apply(rig, declare(rig, "new")[1])
    rig.cache(FULL, *declare(rig, "new"))
    room = "1GiB" if os.environ.get("CONTROL") == "1" else "1MiB"
    rig.cache(EDGE, *declare(rig, "new"), "--edge", "--full-caches", url(FULL), "--slice-bytes", room)
    need(until(lambda: names(EDGE, TASKS) == [], 30), "the edge lists nothing")
    errors = []
    for _ in range(5):
        conn = http.client.HTTPConnection("127.0.0.1", EDGE, timeout=20)
        conn.request("GET", TASKS)
        revision = json.loads(conn.getresponse().read())["metadata"]["resourceVersion"]
        conn.request("GET", f"{TASKS}&watch=1&timeoutSeconds=1&resourceVersion={revision}")
        events = map(json.loads, conn.getresponse().read().splitlines())
        errors += [event["object"]["message"] for event in events if event["type"] == "ERROR"]
        time.sleep(0.7)
    return [f"{len(errors)} of 5 watches fail on the connection that listed: {errors[-1]}"] if errors else []


main(check)
