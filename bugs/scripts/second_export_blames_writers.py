"""Right: with all writers stopped, `export` passes: "a key whose lease expired at the source is no failure" (migration.md).

A first export has passed (or was killed at its end), and left the store read-only. The operator exports again, into a fresh etcd. A key has
a lease of 6 s that nobody renews, and the second export is paused for 8 s, in place of the manual's 40 s. CONTROL=1: the first had --keep-source-writable.
"""

import os
import re
import subprocess
import shutil
import signal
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
    kv = Kv(STORE)
    kv.put_all([(f"/data/{i}", "x" * 10_000) for i in range(4000)])
    first = bumped_etcd(rig)
    kv.put("/masterleases/a", "up", kv.call("Lease/LeaseGrant", f1=6)[2])
    rig.client("export", "--no-locks-under=/masterleases/", "--etcd-servers", url(PORT), *["--keep-source-writable"] * CONTROL)
    rig.kill(first)
    for name in (f"e{PORT}", "unused"):
        shutil.rmtree(rig.dir / name)
    bumped_etcd(rig)
    need(kv.call("KV/Range", f1="/masterleases/a")[4], "the lease ended too soon")
    export = launch(
        rig, "export", TIDEMARK, "export", "--no-locks-under=/masterleases/", "--endpoints", url(STORE), "--etcd-servers", url(PORT)
    )
    need(until(lambda: Kv(PORT).call("KV/Range", f1="/data/0")[4], 20, 0.005), "nothing was copied")
    export.send_signal(signal.SIGSTOP), time.sleep(8), export.send_signal(signal.SIGCONT)
    if export.wait(50) == 0:
        return []
    return [f"nobody wrote, but the second export fails: {(rig.dir / 'export.log').read_text().splitlines()[-1]}"]


main(check)
