"""Right: a watch with bookmarks ends with one, from which its client resumes (docs/http-api.md), and gets nothing from after its timeout.

A program writes 60 large config maps in each of several transactions at etcd. A client with timeoutSeconds=4 reads nothing for 9 s, so its
watch stalls inside a revision. One more object is written at 8 s. With CONTROL=1 the client reads at once.
"""

import json
import os
import time

from etcdrig import Kv
from rig import CACHE, DEFAULT, STORE, main, need, send

MAPS = f"{DEFAULT}/configmaps"
CONTROL = os.environ.get("CONTROL") == "1"


def stored(name):
    value = {
        "apiVersion": "v1",
        "kind": "ConfigMap",
        "metadata": {"name": name, "namespace": "default"},
        "data": {"a": os.urandom(10_000).hex()},
    }
    return f"/registry/configmaps/default/{name}", json.dumps(value)


def check(rig):
    def watch_from(revision, seconds):
        answer = send(rig.connect(CACHE), f"{MAPS}?watch=1&allowWatchBookmarks=true&timeoutSeconds={seconds}&resourceVersion={revision}")
        need(answer.status == 200 and "Tidemark-Revision" in answer.headers, "the watch does not come from memory")
        return answer

    rig.start()
    rig.settle(MAPS)
    etcd, listed = Kv(STORE), rig.call(CACHE, MAPS).json()["metadata"]["resourceVersion"]
    for nth in range(16):
        etcd.put_all([stored(f"batch-{nth}-{it}") for it in range(60)])
        etcd.put(*stored(f"single-{nth}"))
    need(rig.call(CACHE, f"{MAPS}/single-15").status == 200, "the cache lacks the last object")
    watch = watch_from(listed, 4)
    if not CONTROL:
        time.sleep(8)
        etcd.put(*stored("late"))
        time.sleep(1)
    events = [json.loads(line) for line in watch.read().splitlines()]
    names, last = [it["object"]["metadata"].get("name") for it in events], events[-1]
    faults = ["the client was sent an object from after its timeout"] * ("late" in names)
    faults += [f"the watch ended cleanly after {len(events)} events, with no bookmark"] * (last["type"] != "BOOKMARK")
    resumed = send(rig.connect(CACHE), f"{MAPS}?watch=1&timeoutSeconds=2&resourceVersion={last['object']['metadata']['resourceVersion']}")
    first = json.loads(resumed.readline() or "{}")
    return [f"the resume got {first['object']['message']!r}"] + faults if first.get("type") == "ERROR" else faults


main(check)
