"""Right: the ways out that a waiting member names do work: "`tidemark member remove` takes out one that never started; if they are gone for good, see `tidemark overrule`".

Two of three machines are lost, and a backup is restored on the third with its usual --members. It waits for the two, and gives that advice.
The operator removes both, of which the last is refused, and then tries the overrule. CONTROL=1: he goes straight to the overrule.
The refusal also names a restore as a lone store, which must serve the backup's data.
"""

import os
import subprocess

from alone import TIDEMARK
from etcdrig import *


def tm(*args):
    done = subprocess.run([TIDEMARK, *args, "--endpoints", url(STORE)], capture_output=True, text=True, timeout=60)
    print(f"{' '.join(args)}: exit {done.returncode}: {(done.stdout + done.stderr).strip()[:150]}")
    return done.stderr


def check(rig):
    first = rig.store()
    Kv(STORE).put("/a", "b")
    rig.client("backup", "monday"), rig.kill(first)
    flags = ["--name", "s1", "--data-dir", "s1", "--members", ",".join(f"s{i + 1}={url(STORE + i)}" for i in range(3))]
    rig.run("restore", "monday", *flags)
    restored = rig.spawn(STORE, "store", *flags)
    need(until(lambda: b"member remove" in get(STORE, "/readyz")[1], 10), "it gives no such advice")
    if os.environ.get("CONTROL") != "1":
        said = [tm("member", "remove", name) for name in ["s2", "s3", "s2"]]
        if "tidemark restore" not in said[1]:
            return [f"the removal of the last other member is not refused with a way out: {said[1]}"]
    serves = lambda: get(STORE, "/readyz")[0] == 200
    serves() or tm("overrule", "--accept-data-loss")
    if not until(serves, 10):
        return [f"the removals and the overrule all fail, and the member says: {get(STORE, '/readyz')[1].decode().strip()}"]
    kept = [Kv(STORE).call("KV/Range", f1="/a")[4]]
    rig.kill(restored), rig.run("restore", "monday", "--data-dir", "lone")
    rig.spawn(STORE, "store", "--data-dir", "lone"), rig.ready(STORE)
    kept.append(Kv(STORE).call("KV/Range", f1="/a")[4])
    return [f"the overruled and the lone store hold {kept} of the backup's one key"] * (kept != [1, 1])


main(check)
