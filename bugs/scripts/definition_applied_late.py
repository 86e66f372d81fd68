"""An informer ends up with what kube-apiserver serves, also if kube-apiserver applies a CRD's change seconds after the cache saw it.

etcd is restored, with --bump-revision and --mark-compacted, to a snapshot from before a CRD gained a default. The running
kube-apiserver needs a few seconds to go back to that definition. An informer at kube-apiserver runs beside the one at the cache.
CONTROL=1 restarts kube-apiserver with etcd.
"""

import json
import os
import shutil
import threading
import time

from rig import API, BROKEN, CACHE, PEER, TOOLS, main, need, send, until

DEFINITION = "/apis/apiextensions.k8s.io/v1/customresourcedefinitions/widgets.shop.example"


def inform(rig, port, path, held):
    """Lists, watches, resumes after a clean end, and lists again after an error."""
    revision = None
    while True:
        time.sleep(0.2)
        try:
            if revision is None:
                if (answer := rig.call(port, path)).status != 200:
                    continue
                held[port], revision = answer.json()["items"], answer.json()["metadata"]["resourceVersion"]
            answer = send(rig.connect(port), f"{path}?watch=1&allowWatchBookmarks=true&timeoutSeconds=5&resourceVersion={revision}")
            for event in map(json.loads, answer if answer.status == 200 else ()):
                revision = event["object"]["metadata"].get("resourceVersion") if event["type"] == "BOOKMARK" else None
        except BROKEN:
            pass


def definition_applied_late(rig):
    rig.start()
    path, held, peer = rig.define("Widget", {"size": {"type": "string"}}), {}, f"http://127.0.0.1:{PEER}"
    rig.write(path, {"apiVersion": "shop.example/v1", "kind": "Widget", "metadata": {"name": "w"}})
    rig.etcdctl("snapshot", "save", "snapshot.db")
    for port in (API, CACHE):
        threading.Thread(target=inform, args=(rig, port, path, held), daemon=True).start()
    sizes = lambda: [held.get(port, [{}])[0].get("size") for port in (API, CACHE)]
    schema = {"openAPIV3Schema": {"type": "object", "properties": {"size": {"type": "string", "default": "large"}}}}
    # Whether the cache lists before kube-apiserver has gone back is a race.
    for attempt in range(1, 5):
        rig.write(DEFINITION, {"spec": {"versions": [{"name": "v1", "served": True, "storage": True, "schema": schema}]}}, "PATCH")
        need(until(lambda: sizes() == ["large", "large"], 20), "the informers do not get the default")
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
        need(until(lambda: sizes()[0] is None, 40), "the informer at kube-apiserver keeps the default")
        if not until(lambda: sizes()[1] is None, 20):
            need(b"large" not in rig.call(CACHE, path).body, "the cache's lists keep the default")
            return [f"20 s after the one at kube-apiserver, the informer at the cache still has the old form (restore {attempt})"]
    return []


main(definition_applied_late)
