"""A client that lists and then only watches ends up with what a new list gives, or is told "too old" (collections.md: Changing a definition).

A declaration is removed. A client lists just before that, at the old cache, after one with no file has started. The old one
stops, and the client resumes at the new one while the store pauses for 2 s, as in an election. CONTROL=1: the store does not pause.
"""

import threading

from alone import *
from informer import apply

PATH = "/api/v1/configmaps?"


def listed(port):
    status, body = get(port, PATH)
    need(status == 200, f"a list gave {status} {body[:200]}")
    answer = json.loads(body)
    return {it["metadata"]["name"] for it in answer["items"]}, answer["metadata"]["resourceVersion"]


def check(rig):
    store = rig.store()
    (rig.dir / "kinds.toml").write_text('[[collection]]\nplural = "configmaps"\nprefix = "moved/configmaps"\n')
    rig.put("/registry/moved/configmaps/a/old", "{}")
    rig.put("/registry/configmaps/a/new", "{}")
    old = rig.cache(FULL, "--collections", "kinds.toml")
    rig.cache(FULL2)
    rig.put("/registry/pods/a/any", pod("any"))
    names, revision = listed(FULL)
    (rig.dir / "kinds.toml").write_text("")
    apply(rig, "kinds.toml", "--drop", "configmaps")
    old.terminate()
    old.wait()
    if os.environ.get("CONTROL") != "1":
        store.send_signal(signal.SIGSTOP)
        threading.Timer(2, store.send_signal, [signal.SIGCONT]).start()
    status, body = get(FULL2, PATH + f"watch=true&allowWatchBookmarks=true&timeoutSeconds=12&resourceVersion={revision}")
    if status == 429:
        return []
    need(status == 200, f"a resume gave {status}")
    events = [json.loads(line) for line in body.splitlines()]
    print([(it["type"], it["object"].get("code")) for it in events])
    if any(it["type"] == "ERROR" and it["object"]["code"] == 410 for it in events):
        return []
    for event in events:
        if event["type"] != "BOOKMARK":
            (names.discard if event["type"] == "DELETED" else names.add)(event["object"]["metadata"]["name"])
    right, _ = listed(FULL2)
    return [f"after 12 s of watching, the client holds {sorted(names)}, and a list gives {sorted(right)}"] * (names != right)


main(check)
