"""Right: what a cache served from the store, it serves from the etcd that `tidemark export` has filled (docs/migration.md).

A pod that has no `spec` yet is put twice over etcd v3, and a cache serves it. Another pod belongs to a node. The store is exported
as the manual says. The export may refuse. Otherwise a cache in front of etcd must list the pods, and those of that node.
CONTROL=1 puts the first pod only once.
"""

import json
import re
import subprocess

from etcdrig import ETCDS, FULL, STORE, TOOLS, Kv, etcdctl, get, healthy, main, need, pod, spawn_etcd, until, url
from operator_rig import CONTROL, tool

READS = ["/api/v1/pods", "/api/v1/pods?fieldSelector=spec.nodeName%3Dn1"]
PORT = ETCDS[0]
EXPORT = ["export", "--endpoints", url(STORE), "--etcd-servers", url(PORT)]


def bumped_etcd(rig):
    """Steps 1 and 2 of the manual."""
    first = spawn_etcd(rig, PORT, [PORT])
    healthy(PORT)
    bump = re.search(r"--bump-revision (\d+)", tool(rig, *EXPORT)[1])[1]
    need(etcdctl(PORT, "snapshot", "save", rig.dir / "empty.db").returncode == 0, "no snapshot")
    rig.kill(first)
    (rig.dir / f"e{PORT}").rename(rig.dir / "unused")
    flags = ["--data-dir", f"e{PORT}", "--name", f"e{PORT}", "--initial-cluster", f"e{PORT}={url(PORT + 3)}"]
    flags += ["--initial-advertise-peer-urls", url(PORT + 3), "--mark-compacted", "--bump-revision", bump]
    subprocess.run([TOOLS / "bin/etcdutl", "snapshot", "restore", "empty.db", *flags], cwd=rig.dir, check=True, capture_output=True)
    spawn_etcd(rig, PORT, [PORT])
    healthy(PORT)


def check(rig):
    store = rig.store()
    for stage in ["new"] if CONTROL else ["new", "queued"]:
        Kv(STORE).put("/registry/pods/default/free", json.dumps({"metadata": {"name": "free", "labels": {"stage": stage}}}))
    rig.put("/registry/pods/default/taken", pod("taken", "n1"))
    cache = rig.cache(FULL)
    need(all(get(FULL, path)[0] == 200 for path in READS), "the store does not serve the pods")
    bumped_etcd(rig)
    if tool(rig, *EXPORT)[0]:
        return []
    rig.kill(store, cache)
    rig.stores = [PORT]
    rig.cache(FULL)
    until(lambda: all(get(FULL, path)[0] == 200 for path in READS), 5, 0.5)
    answers = {path: get(FULL, path) for path in READS}
    return [f"{path} got {status} after the export: {body[:330]!r}" for path, (status, body) in answers.items() if status != 200]


main(check)
