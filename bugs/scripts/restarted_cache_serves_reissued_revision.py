"""Right: a watch from a revision of a lost history is "too old", also if the restore ran on a machine whose clock was wrong.

A machine has no working clock, and shows the same time at each boot (libfaketime). A backup is restored there with default flags, and a client lists
`kept` and `lost`. After one more write the cache is restarted, and serves that client's resume. The same backup is restored there again, the cache keeps
running, and the new history passes the client's revision. The client resumes. The restore may refuse. CONTROL=1 has a right clock.
"""

import glob
import os
import shutil
import subprocess
import time

from alone import TIDEMARK
from etcdrig import FULL, STORE, Kv, main, need, pod, until, url
from plain_settings import CONTROL, listed, resumed


def check(rig):
    put = lambda name: Kv(STORE).put(f"/registry/pods/ns/{name}", pod(name))
    store = rig.store()
    put("kept")
    rig.client("backup", "backup")
    library = glob.glob("/usr/lib/*/faketime/libfaketime.so.1")
    need(library, "there is no libfaketime")
    stuck = {
        "LD_PRELOAD": library[0],
        "FAKETIME": time.strftime("%F %T", time.localtime(time.time() + 2)),
        "FAKETIME_DONT_FAKE_MONOTONIC": "1",
    }
    # A lone store skips ahead as it starts. To issue the same revisions twice, it must start where the restore has left it.
    same_start = [] if CONTROL else ["--trust-lone-disk"]

    def restore(running):
        rig.kill(running)
        shutil.rmtree(rig.dir / "store")
        argv = [TIDEMARK, "restore", "backup", "--data-dir", "store", "--members", f"store-1={url(STORE)}"]
        done = subprocess.run(argv, cwd=rig.dir, capture_output=True, timeout=60, env=os.environ | ({} if CONTROL else stuck))
        return done.returncode == 0 and rig.store(*same_start)

    if not (store := restore(store)):
        return []
    cache = rig.cache(FULL)
    for _ in range(5):
        put("lost")
    need((held := listed(FULL)) and held[0] == ["kept", "lost"], "the cache did not follow")
    put("lost")
    rig.kill(cache)
    rig.cache(FULL)
    need(resumed(FULL, held) == held[0], "the restarted cache does not serve that revision")
    if not restore(store):
        return []
    put("new")
    if not until(lambda: (listed(FULL) or [0])[0] == ["kept", "new"], 20):
        return []
    for _ in range(10):
        put("kept")
    names = resumed(FULL, held)
    return [f"a cache that saw both histories served the resume: the client holds {names}, and the store has ['kept', 'new']"] * (
        names not in (None, ["kept", "new"])
    )


main(check)
