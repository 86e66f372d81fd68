"""Right: `export` works on a store that serves and whose members all run 0.5.0, as it did in 0.4.0. The manual's only exception is an older member.

Two of three members are lost, the third is overruled, and the operator moves out to etcd. CONTROL=1 first removes the lost members.
"""

import os
import re
import shutil
import subprocess
import time

from alone import TIDEMARK
from etcdrig import *

PORT = ETCDS[0]


def check(rig):
    stores = rig.three_stores()
    rig.put("/registry/pods/d/a", pod("a"))
    rig.kill(*stores[1:]), time.sleep(3)
    rig.stores = [STORE]
    rig.client("overrule", "--accept-data-loss")
    for port in [STORE + 1, STORE + 2] if os.environ.get("CONTROL") == "1" else []:
        rig.run("member", "remove", url(port), "--endpoints", url(STORE))
    argv = [TIDEMARK, "export", "--endpoints", url(STORE), "--etcd-servers", url(PORT)]
    export = lambda: subprocess.run(argv, capture_output=True, text=True, timeout=60)
    (empty,) = etcd(rig)
    bump = re.search(r"--bump-revision (\d+)", export().stderr)[1]
    etcdctl(PORT, "snapshot", "save", rig.dir / "empty.db"), rig.kill(empty), shutil.rmtree(rig.dir / f"e{PORT}")
    own = ["--name", f"e{PORT}", "--data-dir", f"e{PORT}", "--initial-cluster", f"e{PORT}={url(PORT + 3)}"]
    restore = [
        "snapshot",
        "restore",
        "empty.db",
        "--mark-compacted",
        "--bump-revision",
        bump,
        "--initial-advertise-peer-urls",
        url(PORT + 3),
    ]
    need(launch(rig, "etcdutl", TOOLS / "bin/etcdutl", *restore, *own).wait() == 0, "etcdutl failed")
    etcd(rig)
    done = export()
    return [] if done.returncode == 0 else [f"after the whole copy, the export fails: {done.stderr.splitlines()[-1]}"]


main(check)
