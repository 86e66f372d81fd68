"""Right: after `tidemark export`, a compare-and-swap from before it does not overwrite a later confirmed write. The command may refuse.

A reads a key at version 1. B then changes it. The store is exported as documented, and A is pointed at etcd, where it writes on the
condition that the version is still 1. CONTROL=1 moves nothing, and A does the same at the store.
"""

import re
import subprocess

from etcdrig import ETCDS, STORE, TOOLS, Kv, etcdctl, healthy, main, need, pb, spawn_etcd, url
from operator_rig import CONTROL, tool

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
    rig.store()
    bumped_etcd(rig)
    kv = Kv(STORE)
    kv.put("/guests", "ann")
    read = kv.call("KV/Range", f1="/guests")
    kv.put("/guests", "ann,bob")
    if not CONTROL and tool(rig, *EXPORT)[0]:
        return []
    kv = Kv(STORE if CONTROL else PORT)
    swap = kv.call("KV/Txn", f1=pb(f2=0, f3="/guests", f4=read[2, 4]), f2=pb(f2=pb(f1="/guests", f2=read[2, 5] + b",cy")))
    value = kv.call("KV/Range", f1="/guests")[2, 5]
    return [f"A's compare with version {read[2, 4]} passes, and B's confirmed write is gone: {value}"] if swap[2] else []


main(check)
