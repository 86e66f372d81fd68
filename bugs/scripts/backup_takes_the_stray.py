"""Right: given three addresses, `tidemark backup` writes the store's data or fails, also while one of them is a stray. (`export` and `import` choose in the same way.)

s3 is removed, and its machine comes back empty as a cluster of its own, as in faults/stray_member.py. s1 and s2 serve all along, and a cache refuses the stray.
A nightly job still runs `backup --overwrite --endpoints s1,s2,s3`. CONTROL=1: that machine stays off.
"""

import os
import re
import time

from etcdrig import *

CONTROL = os.environ.get("CONTROL") == "1"


def check(rig):
    third, port = rig.three_stores()[2], STORE + 2
    Kv(STORE).put_all([(f"/registry/pods/d/p{i}", pod(f"p{i}")) for i in range(50)])
    rig.cache(FULL)
    rig.run("member", "remove", f"s{port}", "--endpoints", url(STORE))
    third.wait(20), time.sleep(1)
    if not CONTROL:
        rig.spawn(port, "store", "--data-dir", "stray"), rig.ready(port)
    rig.ready(STORE)
    need(len(until(lambda: names(FULL), 10)) == 50, "the cache follows the stray")
    held = []
    for night in range(10):
        try:
            rig.client("backup", "nightly", "--overwrite")
        except RuntimeError as refusal:
            need(not CONTROL, str(refusal))
            continue
        said = rig.run("restore", "nightly", "--data-dir", f"trial{night}", "--members", f"store-1={url(STORE + 3)}")
        held.append(int(re.search(r"restored (\d+) keys", said)[1]))
    print("keys in each backup:", held)
    wrong = sum(count < 50 for count in held)
    return [f"{wrong} of 10 backups exited 0 and replaced the file with one that holds none of the 50 confirmed keys"] * bool(wrong)


main(check)
