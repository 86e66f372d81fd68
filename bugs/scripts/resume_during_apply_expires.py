"""Right: adding a kind with `tidemark collections apply` makes no watcher of another kind list again.

Clients keep resuming at a cache, each from its last event or bookmark, while a kind is added and taken away. CONTROL=1 applies the same file each time.
"""

import threading
import time
from contextlib import suppress

from alone import BROKEN, begin
from etcdrig import *

KIND = '[[collection]]\ngroup = "apps"\nplural = "deployments"\n'
OTHER = KIND if os.environ.get("CONTROL") == "1" else KIND.replace("deployments", "daemonsets")


def write(done):
    kv = Kv(STORE)
    with suppress(*BROKEN):  # The store is stopped at the end.
        while not done.wait(0.002):
            kv.put("/registry/pods/d/p", pod("p"))


def resume(done, revision, refusals):
    while not done.is_set():
        path = f"/api/v1/pods?watch=1&allowWatchBookmarks=true&resourceVersion={revision}"
        with suppress(*BROKEN), begin(FULL, path) as answer:
            for line in answer if answer.status == 200 else []:
                event = json.loads(line)
                if event["type"] == "ERROR":
                    refusals.append(event["object"]["message"])
                    return
                revision = event["object"]["metadata"]["resourceVersion"]
                if event["type"] != "BOOKMARK":
                    break


def check(rig):
    rig.store()
    rig.cache(FULL)
    done, refusals, revision = threading.Event(), [], rig.put("/registry/pods/d/p", pod("p"))
    threads = [threading.Thread(target=resume, args=(done, revision, refusals), daemon=True) for _ in range(8)]
    for thread in [threading.Thread(target=write, args=(done,), daemon=True), *threads]:
        thread.start()
    for n in range(100):
        (rig.dir / "kinds.toml").write_text([KIND, OTHER][n % 2])
        dropped = "deployments.apps" if n % 2 and OTHER != KIND else "daemonsets.apps"
        rig.run("collections", "apply", "kinds.toml", "--drop", dropped, "--endpoints", url(STORE))
        time.sleep(0.2)
        rig.ready(FULL)
        if refusals:
            break
    done.set()
    return [f"at change {n + 1}, a resume got: {it}" for it in refusals[:1]]


main(check)
