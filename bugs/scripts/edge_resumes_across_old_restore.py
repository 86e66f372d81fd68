"""Right: in the middle of an upgrade too, a watch from a revision of a replaced history is "too old".

The store runs 0.7.0 ($RELEASED_0_7), and an edge this one. A config map is changed after the backup, and the backup is restored.
A client that holds the changed version resumes its watch of that name at the edge. CONTROL=1 runs this release everywhere.
"""

import os
import shutil
import subprocess

from etcdrig import *
from alone import TIDEMARK

OLD = TIDEMARK if os.environ.get("CONTROL") == "1" else Path(os.environ["RELEASED_0_7"]).resolve()


def check(rig):
    flags = ["--data-dir", "store", "--members", f"store-1={url(STORE)}"]
    start = lambda: launch(rig, STORE, OLD, "store", *flags, "--listen", f"127.0.0.1:{STORE}")
    write = lambda value: rig.put(
        "/registry/configmaps/default/a", json.dumps({"metadata": {"name": "a", "namespace": "default"}, "data": {"v": value}})
    )
    store = start()
    rig.ready(STORE)
    write("kept")
    rig.client("backup", "b")
    held = write("lost")
    rig.kill(store), shutil.rmtree(rig.dir / "store")
    need(subprocess.run([OLD, "restore", "b", *flags], cwd=rig.dir, capture_output=True).returncode == 0, "no restore")
    start()
    rig.cache(FULL, "--edge")
    path = f"/api/v1/namespaces/default/configmaps?fieldSelector=metadata.name%3Da&watch=1&allowWatchBookmarks=true&timeoutSeconds=2&resourceVersion={held}"
    events = [json.loads(line) for line in get(FULL, path)[1].splitlines()]
    if any(event["object"].get("code") == 410 for event in events):
        return []
    return [f"the client keeps 'lost' for good, while the store holds 'kept': it got only {[event['type'] for event in events]}"]


main(check)
