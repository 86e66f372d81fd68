"""Right: a member writes only to the directory that it has locked. A restore that exits 0 is what the next start serves.

The operator moves the data directory away and restores, but the member is stopped only afterwards. Meanwhile it takes writes, and its next snapshot falls due.
CONTROL=1: the member is stopped first, as the manual says.
"""

import contextlib
import os
import shutil
import time

from etcdrig import *


def check(rig):
    restore = lambda: rig.run("restore", "b", "--data-dir", "store", "--members", f"store-1={url(STORE)}")
    store = rig.store()
    rig.put("/a", "backed up"), rig.client("backup", "b")
    # A quick way to a log of over 65,536 entries, which any store has after a minute of load.
    rig.kill(store), shutil.rmtree(rig.dir / "store"), restore()
    store = rig.store("--snapshot-log-bytes", "1MiB")
    rig.put("/a", "the mistake")
    if os.environ.get("CONTROL") == "1":
        rig.kill(store)
    (rig.dir / "store").rename(rig.dir / "moved-away")
    print(restore().splitlines()[0])
    with contextlib.suppress(OSError, AttributeError):
        for _ in range(8):
            Kv(STORE, 2).put("/load", os.urandom(200_000))
    time.sleep(1)
    rig.kill(store)
    print(sorted(os.listdir(rig.dir / "store")))
    store = rig.spawn(STORE, "store", "--data-dir", "store")
    if not until(lambda: get(STORE, "/readyz", 2)[0] == 200, 8):
        return [f"the restored directory does not start: {(rig.dir / f'{STORE}.log').read_text().splitlines()[-1][-150:]}"]
    found = Kv(STORE).call("KV/Range", f1="/a")
    return [f"the restore exited 0, but the next start serves /a={found[2, 5].decode()!r} at revision {found.revision}"] * (
        found[2, 5] != b"backed up"
    )


main(check)
