"""Right: "A move leaves its source read-only, so that a forgotten client is refused and loses no write" (migration.md). A renewal is
a write to `export`, which fails if it meets one.

A forgotten client renews the lease of its key in the store after the export. CONTROL=1: it renews in etcd.
"""

import os
import re
import subprocess
import time

from alone import TIDEMARK
from etcdrig import *

CONTROL, PORT = os.environ.get("CONTROL") == "1", ETCDS[0]


def bumped_etcd(rig):
    """Steps 1 and 2 of the manual."""
    first = spawn_etcd(rig, PORT, [PORT])
    healthy(PORT)
    refusal = subprocess.run(
        [TIDEMARK, "export", "--endpoints", url(STORE), "--etcd-servers", url(PORT)], capture_output=True, text=True
    ).stderr
    need(etcdctl(PORT, "snapshot", "save", rig.dir / "empty.db").returncode == 0, "no snapshot")
    rig.kill(first)
    (rig.dir / f"e{PORT}").rename(rig.dir / "unused")
    flags = ["--bump-revision", re.search(r"--bump-revision (\d+)", refusal)[1], "--data-dir", f"e{PORT}", "--name", f"e{PORT}"]
    flags += ["--initial-cluster", f"e{PORT}={url(PORT + 3)}", "--initial-advertise-peer-urls", url(PORT + 3)]
    subprocess.run(
        [TOOLS / "bin/etcdutl", "snapshot", "restore", "empty.db", "--mark-compacted", *flags], cwd=rig.dir, check=True, capture_output=True
    )
    process = spawn_etcd(rig, PORT, [PORT])
    healthy(PORT)
    return process


def check(rig):
    rig.store()
    bumped_etcd(rig)
    kv = Kv(STORE)
    lease = kv.call("Lease/LeaseGrant", f1=5)[2]
    kv.put("/services/a", "up", lease)
    rig.client("export", "--no-locks-under=/services/", "--etcd-servers", url(PORT))
    confirmed = 0
    for _ in range(16):
        answer = Kv(PORT if CONTROL else STORE).call("Lease/LeaseKeepAlive", f1=lease)
        if not (answer and answer[3] > 0):
            return []
        confirmed += 1
        time.sleep(0.5)
    if Kv(PORT).call("KV/Range", f1="/services/a")[4]:
        return []
    return [
        f"the read-only store confirmed all {confirmed} renewals in 8 s, so the client notices nothing, but its key has expired in etcd"
    ]


main(check)
