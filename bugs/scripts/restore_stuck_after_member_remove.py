"""Right: the ways out that a waiting member names do work: "`tidemark member remove` takes out one that never started; if they are gone for good, see `tidemark overrule`".

Two of three machines are lost, and a backup is restored on the third with its usual --members. It waits for the two, and gives that advice.
The operator removes both, and then tries the overrule. CONTROL=1: he goes straight to the overrule.
"""

import os
import subprocess

from alone import TIDEMARK
from etcdrig import *


def tm(*args):
    done = subprocess.run([TIDEMARK, *args, "--endpoints", url(STORE)], capture_output=True, text=True, timeout=60)
    print(f"{' '.join(args)}: exit {done.returncode}: {(done.stdout + done.stderr).strip()[:150]}")


def check(rig):
    first = rig.store()
    Kv(STORE).put("/a", "b")
    rig.client("backup", "monday"), rig.kill(first)
    flags = ["--name", "s1", "--data-dir", "s1", "--members", ",".join(f"s{i + 1}={url(STORE + i)}" for i in range(3))]
    rig.run("restore", "monday", *flags)
    rig.spawn(STORE, "store", *flags)
    need(until(lambda: b"member remove" in get(STORE, "/readyz")[1], 10), "it gives no such advice")
    for name in [] if os.environ.get("CONTROL") == "1" else ["s2", "s3", "s2"]:
        tm("member", "remove", name)
    serves = lambda: get(STORE, "/readyz")[0] == 200
    serves() or tm("overrule", "--accept-data-loss")
    if until(serves, 10):
        return []
    return [f"the removals and the overrule all fail, and the member says: {get(STORE, '/readyz')[1].decode().strip()}"]


main(check)
