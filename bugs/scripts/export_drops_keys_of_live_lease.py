"""Right: if `tidemark export` says "verified", etcd holds every key that the store still holds, and a key that was written meanwhile fails the command by name.

A lease of 3 s is alive in the store from start to end, because one forgotten client goes on renewing it. The copy takes longer than 3 s (etcd is paused
in short spells here; the manual's own export takes 40 s). During the copy that client also writes a new key on its lease.
CONTROL=1: the lease's TTL is 300 s, and the same write fails the command.
"""

import contextlib
import os
import re
import signal
import subprocess
import threading
import time

from etcdrig import *
from alone import TIDEMARK

TTL, PORT = 300 if os.environ.get("CONTROL") == "1" else 3, ETCDS[0]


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


def keys(port):
    return [pair[1].decode() for pair in Kv(port).call("KV/Range", f1="/services/", f2=end_of("/services/")).each(2)]


def check(rig):
    rig.store()
    kv = Kv(STORE)
    kv.put_all([(f"/data/{i}", "x" * 1000) for i in range(100_000)])
    target = bumped_etcd(rig)
    lease = kv.call("Lease/LeaseGrant", f1=TTL)[2]
    kv.put("/services/a", "before the export", lease)

    def renew():
        holder = Kv(STORE)
        with contextlib.suppress(OSError):
            while holder.call("Lease/LeaseKeepAlive", f1=lease):
                time.sleep(0.3)

    threading.Thread(target=renew, daemon=True).start()
    export = launch(
        rig, "export", TIDEMARK, "export", "--no-locks-under=/services/", "--endpoints", url(STORE), "--etcd-servers", url(PORT)
    )
    need(until(lambda: Kv(PORT).call("KV/Range", f1="/data/0")[4], 20, 0.01), "the copy did not begin")
    kv.put("/services/b", "during the copy", lease)
    for _ in range(8):
        target.send_signal(signal.SIGSTOP), time.sleep(0.5), target.send_signal(signal.SIGCONT), time.sleep(0.03)
    code, said = export.wait(50), (rig.dir / "export.log").read_text().splitlines()[-1]
    print(f"exit {code}: {said}\nthe store: {keys(STORE)}\netcd: {keys(PORT)}")
    need(len(keys(STORE)) == 2, "the lease ended in the store")
    if code:
        need("/services/" in said or "lease" in said, "the export failed for another reason")
        return []
    return [f"the export says 'verified', but etcd lacks {keys(STORE)}, whose lease is alive in the store"] * (keys(PORT) != keys(STORE))


main(check)
