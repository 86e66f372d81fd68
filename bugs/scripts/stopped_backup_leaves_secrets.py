"""Right: backups that are stopped with SIGTERM, as by a job's deadline, do not pile up. etcdctl leaves one FILE.part, which its next run replaces.

The fault: each leaves a hidden file with a new name, which holds the store's data and which nothing removes.
CONTROL=1: no backup is stopped.
"""

import os

from alone import BASE, STORE, TIDEMARK, main, need, until, url
from etcdrig import Kv, launch
from thin_link import thin_link


def check(rig):
    rig.store()
    kv, folder = Kv(STORE), rig.dir / "backups"
    for number in range(20):
        kv.put(f"/registry/secrets/a/s{number}", os.urandom(1 << 20))
    thin_link(BASE + 1, STORE, 5e6)
    folder.mkdir()
    for _ in range(0 if os.environ.get("CONTROL") == "1" else 3):
        before = {(it.name, it.stat().st_mtime_ns) for it in folder.iterdir()}
        backup = launch(rig, "backup", TIDEMARK, "backup", "backups/daily", "--overwrite", "--endpoints", url(BASE + 1))
        has_begun = lambda: any(it.stat().st_size > 2 << 20 and (it.name, it.stat().st_mtime_ns) not in before for it in folder.iterdir())
        until(has_begun, 2)
        need(backup.poll() is None, "the backup ended too soon")
        backup.terminate()
        backup.wait(30)
    rig.client("backup", "backups/daily", "--overwrite")
    left = {it.name: it.stat().st_size for it in folder.iterdir() if it.name != "daily"}
    return (
        [f"after a good backup, {len(left)} files of stopped ones remain, with {sum(left.values()) >> 20} MiB: {sorted(left)}"]
        if left
        else []
    )


main(check)
