"""Right: `tidemark export` copies values of up to 3 MiB into an etcd whose --max-request-bytes was raised, as the manual says.

The store holds 700 such values, 2.2 GB in all. CONTROL=1 holds 20. It needs about 8 GB of memory and 3 GB of disk once it passes.
"""

import os
import subprocess

from etcdrig import *
from alone import TIDEMARK

COUNT = 20 if os.environ.get("CONTROL") == "1" else 700


def check(rig):
    rig.store()
    kv, port = Kv(STORE), ETCDS[0]
    for i in range(COUNT):
        last = kv.put(f"/large/{i}", bytes(3 << 20))
    empty = spawn_etcd(rig, port, [port])
    healthy(port)
    need(etcdctl(port, "snapshot", "save", rig.dir / "empty.db").returncode == 0, "no snapshot")
    rig.kill(empty)
    bump = [
        TOOLS / "bin/etcdutl",
        "snapshot",
        "restore",
        "empty.db",
        "--mark-compacted",
        "--bump-revision",
        str(last + 10**9),
        "--data-dir",
        "bumped",
    ]
    need(subprocess.run(bump, cwd=rig.dir, capture_output=True).returncode == 0, "no bump")
    spawn_etcd(rig, port, [port], "--data-dir", "bumped", "--max-request-bytes", 4 << 20, "--quota-backend-bytes", 8 << 30)
    healthy(port)
    done = subprocess.run(
        [TIDEMARK, "export", "--endpoints", url(STORE), "--etcd-servers", url(port)], capture_output=True, text=True, timeout=150
    )
    return [f"export fails: {done.stderr.strip()[-200:]}"] * bool(done.returncode)


main(check)
