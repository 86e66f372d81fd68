"""Right: an open watch with nothing to read never becomes too old.

Forty clients watch pods with a label selector that matches nothing, and read at once whatever comes. For 20 s, other
pods are rewritten in transactions that are each larger than --window-bytes, with small writes in between.
CONTROL=1 makes the window larger than those transactions.
"""

import collections
import json
import os
import threading
import time

from alone import BROKEN, begin
from etcdrig import FULL, STORE, Kv, main, need, pod

WATCH = "/api/v1/pods?watch=true&allowWatchBookmarks=true&timeoutSeconds=22&labelSelector=app+in+(x,y)&resourceVersion="


def check(rig):
    rig.store("--history-bytes", "256MiB")
    kv = Kv(STORE)
    start = kv.put("/registry/pods/n/small", pod("small"))
    rig.cache(FULL, "--window-bytes", "256MiB" if os.environ.get("CONTROL") else "4MiB")
    ends = collections.Counter()

    def follow(stream):
        try:
            events = [json.loads(line) for line in stream]
        except BROKEN:
            events = [{"type": "broken"}]
        kinds = {event["object"]["code"] if event["type"] == "ERROR" else event["type"] for event in events}
        ends[str(sorted(map(str, kinds - {"BOOKMARK"})))] += 1

    threads = [threading.Thread(target=follow, args=(begin(FULL, f"{WATCH}{start}"),)) for _ in range(40)]
    for thread in threads:
        thread.start()
    large = [(f"/registry/pods/n/big{i}", pod(f"big{i}", pad=1 << 20)) for i in range(6)]
    end = time.monotonic() + 20
    while time.monotonic() < end and not ends:
        kv.put_all(large)
        for _ in range(3):
            kv.put("/registry/pods/n/small", pod("small"))
    for thread in threads:
        thread.join()
    print(f"besides bookmarks, the watchers got: {dict(ends)}")
    need(set(ends) <= {"[]", "['410']"}, "a watch got events, or broke")
    refused = ends["['410']"]
    return [f"{refused} of 40 open watches that had nothing to read were told 'too old'"] if refused else []


main(check)
