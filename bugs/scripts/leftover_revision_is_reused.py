"""Right: every restore starts above all revisions issued before, unless that very command is given a lower --revision. A leftover setting does not choose it, as it cannot for `get`.

`revision` was put into the settings file for one restore. The same backup is later restored again with the manual's command. CONTROL=1: the line was taken out again.
"""

import os
import shutil
import subprocess
import time

from etcdrig import *
from alone import TIDEMARK


def check(rig):
    rig.store()
    rig.put("/a", "backed up"), rig.client("backup", "b")
    common = f'[store]\ndata-dir = "store"\nmembers = ["store-1={url(STORE)}"]\n'
    once = f"[restore]\nrevision = {int(time.time() * 1e6)}\n"

    def restore(settings):
        rig.kill(*rig.processes), shutil.rmtree(rig.dir / "store")
        (rig.dir / "t.toml").write_text(settings)
        done = subprocess.run([TIDEMARK, "restore", "b", "--config", "t.toml"], cwd=rig.dir, capture_output=True, text=True)
        need(not done.returncode or "revision" in done.stderr, done.stderr)
        return not done.returncode and rig.store()

    if not restore(common + once):
        return []
    seen = rig.put("/a", "only in the first history")
    restore(common + once * (os.environ.get("CONTROL") != "1"))
    rig.put("/b", "1"), rig.put("/b", "2")
    watcher = Kv(STORE, 5)
    watcher.watch("/", seen + 1)
    return [f"the second restore issued revision {seen} again, and a watcher resumed from it with no 'too old'"] * (
        not watcher.receive()[5]
    )


main(check)
