"""Right: the manual's backup and restore work as typed (docs/operations-store.md). Run it as root, from the project's root.

`tidemark backup` is run by the operator, and only its owner can read the file. Step 2 of the restore reads it as the store's user, so the
manual must have a step that hands it over. CONTROL=1 does that.
"""

import os
import re
import shutil
import subprocess

from alone import *

USER = 65534


def check(rig):
    steps = Path("docs/operations-store.md").read_text().split("## Restore")[1].split("\n## ")[0]
    need(os.getuid() == 0, "it needs root")
    rig.store()
    rig.client("backup", "monday.backup")
    shutil.copy(TIDEMARK, rig.dir / "tidemark")
    rig.dir.chmod(0o755), (rig.dir / "data").mkdir(0o700), os.chown(rig.dir / "data", USER, -1)
    if os.environ.get("CONTROL") == "1" or re.search(r"(chown|install -o|install -m).*backup|can read", steps):
        os.chown(rig.dir / "monday.backup", USER, -1)
    argv = ["./tidemark", "restore", "monday.backup", "--data-dir", "data", "--members", f"store-1={url(STORE)}"]
    done = subprocess.run(argv, cwd=rig.dir, user=USER, capture_output=True, text=True)
    return [done.stderr.strip()] * bool(done.returncode)


main(check)
