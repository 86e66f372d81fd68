"""Right: a running cache notices that all members have gone back to older disks (docs/guarantees.md: What the promises rest on).

A cache confirms a put outside its prefix, and a read of it. At once all three members die, and start from copies that lack only that put.
CONTROL=1: the put is inside the prefix. CONTROL=2: they die a second later.
"""

import contextlib
import os
import shutil
import time

from etcdrig import FULL, SIDE, Kv, main, need

CONTROL = os.environ.get("CONTROL")
KEY = "/registry/x/early" if CONTROL == "1" else "/early"


def attempt(method, **fields):
    with contextlib.suppress(OSError):
        return Kv(SIDE, 4).call(method, **fields)


def check(rig):
    rig.kill(*rig.three_stores())
    [shutil.copytree(rig.dir / f"s{it}", rig.dir / f"old{it}") for it in rig.stores]
    members = rig.three_stores()
    rig.cache(FULL, "--etcd-listen", f"127.0.0.1:{SIDE}")
    time.sleep(1.3)
    client = Kv(SIDE)
    early = client.put(KEY, "v")
    need(client.call("KV/Range", f1=KEY)[4], "the put is not read back")
    time.sleep(CONTROL == "2")
    [it.kill() for it in members]
    rig.kill(*members)
    for it in rig.stores:
        shutil.rmtree(rig.dir / f"s{it}")
        (rig.dir / f"old{it}").rename(rig.dir / f"s{it}")
    rig.three_stores()
    time.sleep(2)
    read, late = attempt("KV/Range", f1=KEY), attempt("KV/Put", f1="/late")
    faults = [f"the cache confirmed a put at {early}, and reads at {read.revision} without it"] if read and not read[4] else []
    return faults + ([f"it confirms another put at {late.revision}"] if late and late.revision <= early else [])


main(check)
