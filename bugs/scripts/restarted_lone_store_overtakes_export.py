"""Right: after an export, a watch from any revision of the store is "too old" at the etcd. The export makes sure that the etcd counts above the store.

A lone store is exported as docs/migration.md says, and stays read-only. Before the operator stops it, it restarts. A reader
lists there, and later watches at the etcd from that list's revision. It must get the next write, or be cancelled. CONTROL=1 leaves the restart out.
"""

import re
import subprocess
import time

from alone import TIDEMARK
from etcdrig import ETCDS, STORE, TOOLS, Kv, etcd, etcdctl, main, need, url
from plain_settings import CONTROL, tool

PORT = ETCDS[0]
EXPORT = ["export", "--endpoints", url(STORE), "--etcd-servers", url(PORT)]


def start_bumped_etcd(rig):
    """Steps 1 and 2 of the manual."""
    [first] = etcd(rig)
    bump = re.search(r"--bump-revision (\d+)", subprocess.run([TIDEMARK, *EXPORT], capture_output=True, text=True, timeout=60).stderr)[1]
    need(etcdctl(PORT, "snapshot", "save", rig.dir / "empty.db").returncode == 0, "no snapshot")
    rig.kill(first)
    (rig.dir / f"e{PORT}").rename(rig.dir / "unused")
    peer = url(PORT + 3)
    own = ["--data-dir", f"e{PORT}", "--name", f"e{PORT}", "--initial-cluster", f"e{PORT}={peer}", "--initial-advertise-peer-urls", peer]
    argv = [TOOLS / "bin/etcdutl", "snapshot", "restore", "empty.db", "--mark-compacted", "--bump-revision", bump, *own]
    subprocess.run(argv, cwd=rig.dir, check=True, capture_output=True)
    etcd(rig)


def check(rig):
    store = rig.store()
    Kv(STORE).put("jobs/a", "old")
    start_bumped_etcd(rig)
    need(tool(rig, *EXPORT), "the export failed")
    if not CONTROL:
        rig.kill(store)
        store = rig.store()
    listed = Kv(STORE).call("KV/Range", f1="jobs/", f2="jobs0")
    need(listed, "the store refuses the read")
    rig.kill(store)

    watcher = Kv(PORT, 5)
    watcher.watch("jobs/", listed.revision + 1)
    time.sleep(0.5)
    written = Kv(PORT).put("jobs/a", "new")
    try:
        watcher.receive()
    except TimeoutError:
        return [
            f"the store is {listed.revision - written} revisions above the etcd, where a watch from its list missed a write with no error"
        ]
    return []


main(check)
