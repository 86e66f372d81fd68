"""Right: a watch from ahead of a lagging cache waits for it. If that cache has to start over, it sends the client away
with a bookmark and a clean end for 3 s, or resumes it from the store's events. It does not say "too old" meanwhile.

A cache is paused until the store has compacted the changes that it needs next. Twenty clients then resume on it from
a revision that is three writes old, which the store still has. The cache wakes up.
CONTROL=1 has the same clients arrive just after the cache has noticed that it must start over.
"""

import collections
import http.client
import json
import os
import signal
import time

from etcdrig import FULL, STORE, Kv, etcdctl, main, need, pod, until


def check(rig):
    rig.store()
    kv = Kv(STORE)
    kv.put("/registry/pods/a/first", pod("first"))
    cache = rig.cache(FULL)

    cache.send_signal(signal.SIGSTOP)
    for _ in range(60):
        last = kv.put("/registry/pods/b/big", pod("big", pad=1 << 20))
    need(etcdctl(STORE, "compaction", last).returncode == 0, "the compaction failed")
    time.sleep(5)  # The store frees compacted history after 3 s.
    held = [kv.put(f"/registry/pods/a/{name}", pod(name)) for name in "uvwxyz"][2]

    if os.environ.get("CONTROL"):
        cache.send_signal(signal.SIGCONT)
        need(until(lambda: "starting over" in (rig.dir / f"{FULL}.log").read_text(), 20, 0.005), "the cache did not start over")
    clients = [http.client.HTTPConnection("127.0.0.1", FULL, timeout=30) for _ in range(20)]
    for client in clients:
        client.request("GET", f"/api/v1/namespaces/a/pods?watch=true&allowWatchBookmarks=true&timeoutSeconds=2&resourceVersion={held}")
    cache.send_signal(signal.SIGCONT)

    answers = collections.Counter()
    for client in clients:
        answer = client.getresponse()
        events = [json.loads(line) for line in answer.read().splitlines()] if answer.status == 200 else []
        said = [event["object"]["message"] if event["type"] == "ERROR" else event["type"] for event in events]
        answers[f"{answer.status} {said}"] += 1
    print(*(f"{count} x {answer}" for answer, count in answers.items()), sep="\n")
    need("starting over" in (rig.dir / f"{FULL}.log").read_text(), "the cache did not start over")
    need(kv.call("KV/Range", f1="x", f4=held - 1), "the store has compacted the clients' revision")
    refused = sum(count for answer, count in answers.items() if "too old" in answer)
    return [f"{refused} of 20 resumes from three revisions back were told 'too old' as the cache started over"] if refused else []


main(check)
