"""Right: a `member remove` that is refused changes nothing. "The store serves during these changes" (operations-store.md), and renewed leases live on.

An overrule has left s1 as the only voter. The operator removes it before s2 is back, which the store refuses.
A client writes, and renews a lease of 5 s, at s1 all along. CONTROL=1: no removal is tried.
Case `three`: one of three members is dead, and the removals of the two others are refused.
"""

import contextlib
import itertools
import os
import subprocess
import sys
import threading
import time

from alone import BROKEN, TIDEMARK
from etcdrig import *

CONTROL, THREE = os.environ.get("CONTROL") == "1", "three" in sys.argv[1:]


def check(rig):
    if THREE:
        rig.kill(rig.three_stores()[2]), time.sleep(3)
    else:
        members = f"s1={url(STORE)},s2={url(STORE + 1)}"
        pair = [rig.spawn(STORE + n, "store", "--data-dir", f"s{n + 1}", "--name", f"s{n + 1}", "--members", members) for n in (0, 1)]
        rig.ready(STORE), rig.kill(pair[1]), time.sleep(4)
        rig.run("overrule", "--accept-data-loss", "--endpoints", url(STORE))
    kv = Kv(STORE)
    lease = kv.call("Lease/LeaseGrant", f1=5)[2]
    kv.put("/lock", "held", lease)
    written = [time.monotonic()]

    def renew():
        while True:
            with contextlib.suppress(*BROKEN):
                Kv(STORE, 1).call("Lease/LeaseKeepAlive", f1=lease)
            time.sleep(0.3)

    def write():
        while True:
            with contextlib.suppress(*BROKEN):
                if Kv(STORE, 15).call("KV/Put", f1="/a", f2="b"):
                    written.append(time.monotonic())
            time.sleep(0.1)

    [threading.Thread(target=it, daemon=True).start() for it in (renew, write)]
    for name in [] if CONTROL else [f"s{STORE}", f"s{STORE + 1}"] if THREE else ["s1"]:
        done = subprocess.run([TIDEMARK, "member", "remove", name, "--endpoints", url(STORE)], capture_output=True, text=True)
        print(done.stderr.strip())
        need(("too few healthy" if THREE else "never shrinks to one") in done.stderr, "the removal was not refused")
    is_ready = [time.sleep(1) or get(STORE, "/readyz")[0] == 200 for _ in range(12)]
    times = [*written, time.monotonic()]
    gap, faults = max(b - a for a, b in itertools.pairwise(times)), []
    if gap > 4:
        faults.append(f"no write was taken for {gap:.1f} s, while /readyz passed {sum(is_ready)} times of 12")
    if not kv.call("KV/Range", f1="/lock")[4]:
        faults.append("the lease ended and its key is deleted, although its holder never stopped renewing")
    return faults


main(check)
