"""Right: a bookmark at R says that every change through R has been sent. A watch from a revision that changed several
of its objects gets 410, or nothing, because its client may hold only a part of that revision.

One revision deletes three pods. A client reads the first of the three events and loses its connection. Its cache is then
paused until the store has compacted what it needs. The client resumes from its last event as the cache wakes up.
CONTROL=1 does not pause the cache.
"""

import json
import os
import signal
import time

from alone import FULL, begin, get, main, need, pod

WATCH = "/api/v1/namespaces/a/pods?watch=true&allowWatchBookmarks=true&timeoutSeconds=1&resourceVersion="


def check(rig):
    rig.store("--history-age", "1s")
    for name in "xyz":
        before = rig.put(f"/registry/pods/a/{name}", pod(name))
    cache = rig.cache(FULL)
    with begin(FULL, WATCH.replace("Seconds=1", "Seconds=20") + str(before)) as stream:
        rig.client("delete", "--prefix", "/registry/pods/a/")
        while (event := json.loads(stream.readline()))["type"] == "BOOKMARK":
            pass
    need(event["type"] == "DELETED", f"expected a deletion: {event}")
    revision = event["object"]["metadata"]["resourceVersion"]

    if not os.environ.get("CONTROL"):
        cache.send_signal(signal.SIGSTOP)
    for _ in range(60):
        rig.put("/registry/pods/b/big", pod("big", pad=1 << 20))
    time.sleep(12)
    rig.put("/registry/pods/b/big", pod("big"))
    time.sleep(6)
    cache.send_signal(signal.SIGCONT)

    answers, end = {}, time.monotonic() + 8
    while time.monotonic() < end:
        status, body = get(FULL, WATCH + revision, 10)
        for line in body.splitlines() if status == 200 else []:
            event = json.loads(line)
            said = event["object"].get("code") or event["object"]["metadata"]["resourceVersion"]
            answers[event["type"], said] = answers.get((event["type"], said), 0) + 1
        time.sleep(0.05)
    print(f"the client holds 1 of the 3 deletions of {revision}; its resumes got {answers}")
    need(answers, "no resume was answered")
    if any(kind == "BOOKMARK" for kind, _ in answers):
        return [f"a bookmark at {revision}, although 2 of its 3 deletions were never sent"]
    return []


main(check)
