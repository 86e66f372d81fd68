"""Right: `member replace` replaces a dead voter with a member that votes, and three members serve with one down.

Two of three voters are lost, and the third is overruled. The operator replaces the two, and waits until `tidemark status` succeeds.
Then the first member dies. Nobody has ever used --learner. CONTROL=1 uses `member remove` and `member add` in place of `member replace`.
"""

import os
import subprocess
import time

from alone import TIDEMARK
from etcdrig import *


def works(*args):
    return subprocess.run([TIDEMARK, *args], capture_output=True, timeout=60).returncode == 0


def check(rig):
    stores = rig.three_stores()
    rig.put("/a", "b")
    rig.kill(*stores[1:]), time.sleep(3)
    rig.stores, new = [STORE], [STORE + 3, STORE + 4]
    rig.client("overrule", "--accept-data-loss")
    member = lambda *args: rig.run("member", *args, "--endpoints", url(STORE))
    for lost, port in zip([STORE + 1, STORE + 2], new):
        if os.environ.get("CONTROL") == "1":
            member("remove", f"s{lost}"), member("add", f"s{port}", url(port))
        else:
            member("replace", f"s{lost}", f"s{port}", url(port))
    members = ",".join(f"s{port}={url(port)}" for port in [STORE, *new])
    for port in new:
        rig.spawn(port, "store", "--data-dir", f"s{port}", "--name", f"s{port}", "--members", members)
    need(until(lambda: works("status", "--endpoints", url(STORE)), 30), "status does not succeed")
    until(lambda: member("list").count(" voter ") == 3, 5)
    voters = member("list").count(" voter ")
    rig.kill(stores[0])
    if until(lambda: works("put", "/a", "c", "--endpoints", url(*new)), 10):
        return []
    return [f"status succeeded with {voters} voter of 3 members, and with one member down the other two take no write"]


main(check)
