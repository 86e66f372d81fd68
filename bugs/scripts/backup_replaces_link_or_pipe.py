"""Right: a backup that reports success is where its operator sent it (docs/operations-store.md).

The name is a link to a file on another volume, and then a link to standard output, as /dev/stdout is. The command says that it exists, and
the operator adds --overwrite as told. It may write through the link or refuse. With CONTROL=1 the name is the file's own.
"""

import os
import subprocess

from alone import STORE, TIDEMARK, main, need, pod, url

CONTROL = os.environ.get("CONTROL") == "1"


def check(rig):
    def backup(*args):
        argv = [TIDEMARK, "backup", *args, "--endpoints", url(STORE)]
        return subprocess.run(argv, cwd=rig.dir, capture_output=True, timeout=60, check=False)

    rig.store()
    kept = rig.dir / "volume/nightly.backup"
    kept.parent.mkdir()
    need(backup(kept).returncode == 0, "the first backup failed")
    before = kept.read_bytes()
    rig.put("/registry/pods/d/new", pod("new"))

    faults = []
    (rig.dir / "nightly").symlink_to(kept)
    if backup(kept if CONTROL else "nightly", "--overwrite").returncode == 0 and kept.read_bytes() == before:
        faults.append("it reported success, but replaced the link and left the old backup on the volume")
    if not CONTROL:
        (rig.dir / "stdout").symlink_to("/proc/self/fd/1")
        print(backup("stdout").stderr.decode())
        done = backup("stdout", "--overwrite")
        if done.returncode == 0 and not done.stdout.startswith(b"tidemark backup1"):
            faults.append(f"it reported success, but replaced the link to standard output, and the pipe got only {done.stdout!r}")
    return faults


main(check)
