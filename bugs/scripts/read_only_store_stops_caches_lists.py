"""Right: `export` leaves the store readable and "caches may keep running". A cache that cannot write the record of definitions still serves
the collections that nobody disputes, as it does when the store is full or denies it the key.

Two caches differ on one declared kind, as during a change of --collections. Then the store is exported. Afterwards a third cache starts
with a kind that is new. Pods are listed on all. CONTROL=1: --keep-source-writable.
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


KIND = '[[collection]]\ngroup = "example.com"\nversion = "v1"\nkind = "{0}"\nplural = "{0}s"\nowner = "host"\npaths = {{ host = "{1}.host" }}\n'


def check(rig):
    def start(port, kind, path):
        (rig.dir / f"{port}.toml").write_text(KIND.format(kind, path))
        rig.spawn(port, "cache", "--upstream", url(STORE), "--collections", f"{port}.toml")

    rig.store()
    rig.put("/registry/pods/a/p", pod("p"))
    start(FULL, "task", "spec"), start(FULL2, "task", "status")
    bumped_etcd(rig)
    need(until(lambda: names(FULL) and names(FULL2), 30), "no list before the export")
    rig.client("export", "--etcd-servers", url(PORT), *["--keep-source-writable"] * CONTROL)
    start(BASE + 10, "job", "spec")
    time.sleep(10)
    faults = []
    for name, port in (("a running cache", FULL), ("a cache that starts with a new kind", BASE + 10)):
        status, body = get(port, "/api/v1/pods")
        if status != 200:
            faults.append(
                f"{name} answers a list of pods with {status} {json.loads(body)['message']!r} (/readyz: {get(port, '/readyz')[0]})"
            )
    return faults


main(check)
