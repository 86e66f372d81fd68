"""Right: after a restore, "if too few will come back, take the others out with `tidemark member remove` at the restored member's URL".

Two of five machines are lost. A backup is restored with the usual --members, the three that are left are started, and the operator
removes the two, trying again as he is told to. CONTROL=1: only one of the five is lost.
"""

import os
import subprocess

from alone import TIDEMARK
from etcdrig import *

UP = 4 if os.environ.get("CONTROL") == "1" else 3


def tm(*args):
    done = subprocess.run([TIDEMARK, *args, "--endpoints", url(STORE)], capture_output=True, text=True, timeout=60)
    print(f"{' '.join(args)}: exit {done.returncode}: {done.stderr.strip()[:220]}")
    return done.returncode == 0


def check(rig):
    first = rig.store()
    Kv(STORE).put("/a", "b")
    rig.client("backup", "monday"), rig.kill(first)
    members = ",".join(f"s{i}={url(STORE + i)}" for i in range(5))
    flags = lambda i: ["--name", f"s{i}", "--data-dir", f"s{i}", "--members", members]
    rig.run("restore", "monday", *flags(0))
    for i in range(UP):
        rig.spawn(STORE + i, "store", *flags(i))
    need(until(lambda: b"waiting for" in get(STORE, "/readyz")[1], 10), "it does not wait")
    lost = [f"s{i}" for i in range(UP, 5)]
    for _ in range(2):
        lost = [name for name in lost if not tm("member", "remove", name)]
        until(lambda: get(STORE, "/readyz")[0] == 200, 2)
    serves = lambda: get(STORE, "/readyz")[0] == 200
    serves() or tm("overrule", "--accept-data-loss")
    if until(serves, 5):
        return []
    return [f"{lost} cannot be removed, the overrule is refused, and the member says: {get(STORE, '/readyz')[1].decode().strip()}"]


main(check)
