"""An informer ends up with what kube-apiserver serves, also if kube-apiserver applies a CRD's change seconds after the cache saw it.

etcd is restored, with --bump-revision and --mark-compacted, to a snapshot from before a CRD gained a default. The running
kube-apiserver needs a few seconds to go back to that definition. Its lists show when it has. Its own informers do not: one
that lists in those seconds resumes at the same revision, and keeps the old form.
CONTROL=1 restarts kube-apiserver with etcd.
"""

import json
import os
import shutil
import threading
import time

from rig import API, BROKEN, CACHE, PEER, TOOLS, main, need, send, until

DEFINITION = "/apis/apiextensions.k8s.io/v1/customresourcedefinitions/widgets.shop.example"


def inform(rig, path, held):
    """Lists, watches, resumes after a clean end, and lists again after an error."""
    revision = None
    while True:
        time.sleep(0.2)
        try:
            if revision is None:
                if (answer := rig.call(CACHE, path)).status != 200:
                    continue
                held[:], revision = answer.json()["items"], answer.json()["metadata"]["resourceVersion"]
            answer = send(rig.connect(CACHE), f"{path}?watch=1&allowWatchBookmarks=true&timeoutSeconds=5&resourceVersion={revision}")
            for event in map(json.loads, answer if answer.status == 200 else ()):
                revision = event["object"]["metadata"].get("resourceVersion") if event["type"] == "BOOKMARK" else None
        except BROKEN:
            pass


def definition_applied_late(rig):
    rig.start()
    path, held, peer = rig.define("Widget", {"size": {"type": "string"}}), [{}], f"http://127.0.0.1:{PEER}"
    rig.write(path, {"apiVersion": "shop.example/v1", "kind": "Widget", "metadata": {"name": "w"}})
    rig.etcdctl("snapshot", "save", "snapshot.db")
    threading.Thread(target=inform, args=(rig, path, held), daemon=True).start()
    lists = lambda size: (it := rig.call(API, path)).status == 200 and it.json()["items"][0].get("size") == size
    holds = lambda size: held[0].get("size") == size
    schema = {"openAPIV3Schema": {"type": "object", "properties": {"size": {"type": "string", "default": "large"}}}}
    # Whether the cache lists before kube-apiserver has gone back is a race.
    for attempt in range(1, 5):
        rig.write(DEFINITION, {"spec": {"versions": [{"name": "v1", "served": True, "storage": True, "schema": schema}]}}, "PATCH")
        need(until(lambda: lists("large"), 20), "kube-apiserver does not apply the default")
        if not until(lambda: holds("large"), 20):
            return [f"20 s after kube-apiserver began to apply the default, the informer lacks it (round {attempt})"]
        is_control = os.environ.get("CONTROL") == "1"
        rig.kill(rig.etcd, *[rig.api] * is_control)
        shutil.rmtree(rig.dir / "etcd")
        rig.run(
            TOOLS / "bin/etcdutl",
            "snapshot",
            "restore",
            "snapshot.db",
            "--data-dir",
            "etcd",
            "--initial-cluster",
            f"default={peer}",
            "--initial-advertise-peer-urls",
            peer,
            "--bump-revision",
            attempt * 100_000,
            "--mark-compacted",
        )
        rig.start_etcd()
        if is_control:
            rig.start_api()
        need(until(lambda: lists(None), 40), "kube-apiserver's lists keep the default")
        if not until(lambda: holds(None), 20):
            return [f"20 s after kube-apiserver's lists lost the default, the informer still has it (restore {attempt})"]
    return []


main(definition_applied_late)
