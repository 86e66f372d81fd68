"""Right: the manual's restore works as written with the files in deploy/. Run it from the project's root.

There the store's user does not own the data directory's parent, /var/lib; systemd makes the directory at the first start. Step 1 moves it away
(for an import it never existed), and step 2 runs as that user. So the manual must have a step that makes it, or only empty it.
CONTROL=1 makes the directory first.
"""

import os
import re
import shutil
import subprocess

from alone import *

CONTROL = os.environ.get("CONTROL") == "1"


def check(rig):
    steps = Path("docs/operations-store.md").read_text().split("## Restore")[1].split("\n## ")[0]
    rig.store()
    rig.client("backup", "b")
    shutil.copy(TIDEMARK, rig.dir / "tidemark")
    parent, user = rig.dir / "var-lib", 65534 if os.getuid() == 0 else None
    parent.mkdir()
    if CONTROL or re.search(r"install -d|mkdir|contents|empty its data", steps):
        (parent / "tidemark").mkdir()
        os.chown(parent / "tidemark", user or os.getuid(), -1)
    rig.dir.chmod(0o755), (rig.dir / "b").chmod(0o644), parent.chmod(0o555)
    flags = ["--data-dir", parent / "tidemark", "--members", f"store-1={url(STORE)}"]
    done = subprocess.run([rig.dir / "tidemark", "restore", rig.dir / "b", *flags], user=user, capture_output=True, text=True)
    parent.chmod(0o755)
    return [done.stderr.strip().replace(str(rig.dir), "")] * bool(done.returncode)


main(check)
