"""Right: a flag wins over the environment and the file. `tidemark delete --cluster DIR` acts on the cluster in DIR.

TIDEMARK_ENDPOINTS is left over from work on another store. CONTROL=1 does not set it.
"""

import os
import subprocess

from alone import *

CONTROL = os.environ.get("CONTROL") == "1"


def check(rig):
    rig.store()
    rig.put("/registry/pods/default/a", pod("a"))
    up = subprocess.Popen(
        [TIDEMARK, "up", "--data-dir", "trial", "--base-port", str(BASE + 1), "--stores", "1", "--caches", "0"],
        cwd=rig.dir,
        stdout=subprocess.DEVNULL,
    )
    try:
        need(until((rig.dir / "trial/cluster.json").exists, 30), "up did not start")
        environment = os.environ | ({} if CONTROL else {"TIDEMARK_ENDPOINTS": url(STORE)})
        done = subprocess.run(
            [TIDEMARK, "delete", "--cluster", "trial", "--prefix", "/registry/"],
            cwd=rig.dir,
            env=environment,
            capture_output=True,
            text=True,
        )
    finally:
        up.terminate(), up.wait()
    left = rig.client("get", "--prefix", "--keys-only", "/registry/")
    return [] if left else [f"the other store was emptied: {done.stdout.strip()}"]


main(check)
