"""Right: a watch that must leave during a backlog "reads on until its client can resume" (journal/bugs/deadline_ends_watch_inside_revision.md),
and one with bookmarks gets one "before the cache ends it" (docs/http-api.md).

The backlog has transactions of 60 pods of 20 KB, and a single write after each. The client stalls, and then reads all that comes.
  timeout  It takes no bookmarks, and stalls past its timeoutSeconds
  cut      It takes bookmarks, and the cache is cut off from the store for over 10 s
With CONTROL=1 the pods are small enough for a transaction to fit in one chunk.
"""

import json
import sys
import time

from alone import BASE, begin
from etcdrig import FULL, FULL2, STORE, Kv, get, main, need, pod, url
from plain_settings import CONTROL, listed
from switched_relay import Relay

CASE = (sys.argv[1:] or ["cut"])[0]
PODS = "/api/v1/pods"


def check(rig):
    rig.store()
    kv, link = Kv(STORE), Relay(BASE + 3, STORE)
    kv.put("/registry/pods/ns/first", pod("first"))
    rig.spawn(FULL, "cache", "--upstream", url(BASE + 3))
    rig.ready(FULL), rig.cache(FULL2)
    revision = listed(FULL)[1]
    size, count = (2, 500) if CONTROL else (60, 24)
    for nth in range(count):
        kv.put_all([(f"/registry/pods/ns/b{nth}-{it}", pod(f"b{nth}-{it}", pad=20_000)) for it in range(size)])
        kv.put(f"/registry/pods/ns/s{nth}", pod(f"s{nth}"))
    need(get(FULL, f"/api/v1/namespaces/ns/pods/s{count - 1}")[0] == 200, "the cache lacks the last pod")
    options = "timeoutSeconds=2" if CASE == "timeout" else "allowWatchBookmarks=true"
    watch = begin(FULL, f"{PODS}?watch=1&{options}&resourceVersion={revision}", 60)
    time.sleep(1)
    if CASE == "cut":
        link.cut()
    time.sleep(14 if CASE == "cut" else 4)
    events = [json.loads(line) for line in watch.read().splitlines()]
    last = events[-1]
    need(last["type"] != "ERROR", f"the watch failed: {last}")
    meta = last["object"]["metadata"]
    print(f"  the watch ended cleanly after {len(events)} of {count * (size + 1)} events, with {last['type']} {meta.get('name')}")
    resumed = begin(FULL2, f"{PODS}?watch=1&timeoutSeconds=2&resourceVersion={meta['resourceVersion']}")
    first = json.loads(resumed.readline() or "{}")
    return (
        [f"[{CASE}] the watch ended after {last['type']} {meta.get('name')}, and its resume got {first['object']['message']!r}"]
        if first.get("type") == "ERROR"
        else []
    )


main(check)
