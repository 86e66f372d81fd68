"""Right: a watch resumes on any cache from a list's revision, if the store has the events. After a restore only the
revisions of the replaced history are "too old".

The store is restored while two caches run. One follows at once, and a client lists there. The other is paused, and
follows two writes later. The client watches there from its list's revision.
CONTROL=1 does not pause the second cache.
"""

import json
import os
import shutil
import signal

from alone import FULL, FULL2, STORE, get, main, need, pod, until, url


def listed(port):
    status, body = get(port, "/api/v1/pods")
    return int(json.loads(body)["metadata"]["resourceVersion"]) if status == 200 else 0


def resume(port, revision):
    status, body = get(port, f"/api/v1/pods?watch=true&timeoutSeconds=1&resourceVersion={revision}")
    need(status == 200, f"a watch got {status}")
    objects = [json.loads(line)["object"] for line in body.splitlines()]
    return [each.get("code") or each["metadata"]["name"] for each in objects]


def check(rig):
    store = rig.store()
    old = rig.put("/registry/pods/n/a", pod("a"))
    rig.cache(FULL)
    second = rig.cache(FULL2)
    rig.client("backup", "saved")
    if not os.environ.get("CONTROL"):
        second.send_signal(signal.SIGSTOP)
    rig.kill(store)
    shutil.rmtree(rig.dir / "store")
    rig.run("restore", "saved", "--members", f"store-1={url(STORE)}", "--data-dir", "store")
    rig.store()
    for port in [FULL, FULL2] if os.environ.get("CONTROL") else [FULL]:
        need(until(lambda: listed(port) > old + 1000, 30), "a cache did not follow the restore")

    rig.put("/registry/pods/n/b", pod("b"))
    held = listed(FULL)
    last = [rig.put(f"/registry/pods/n/{name}", pod(name)) for name in "cd"][-1]
    second.send_signal(signal.SIGCONT)
    need(until(lambda: listed(FULL2) >= last, 30), "the second cache did not follow the restore")
    there, here = resume(FULL2, held), resume(FULL, held)
    print(f"a watch from a list of the new history: {there} from the second cache, {here} from the first")
    need(here == ["c", "d"], "the first cache does not resume it either")
    return [] if there == here else [f"it got {there} for a revision of the new history, two writes back"]


main(check)
