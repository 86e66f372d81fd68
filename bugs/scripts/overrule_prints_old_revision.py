"""Right: `tidemark overrule` prints the revision at which the new history goes on. An operator needs it to choose a later `--revision`.

CONTROL=1 checks the same line of `tidemark restore`.
"""

import os
import re
import time

from etcdrig import *

CONTROL = os.environ.get("CONTROL") == "1"


def check(rig):
    stores = rig.three_stores()
    before = rig.put("/a", "1")
    rig.client("backup", "b")
    rig.kill(*stores[1:])
    time.sleep(3)
    if CONTROL:
        rig.kill(stores[0])
        text = rig.run("restore", "b", "--data-dir", "store", "--members", f"store-1={url(STORE)}")
        rig.store()
    else:
        text = rig.run("overrule", "--accept-data-loss", "--endpoints", url(STORE))
        rig.ready(STORE)
    printed, true = int(re.search(r"at revision (\d+)", text)[1]), Kv(STORE).call("KV/Range", f1="/a").revision
    return [f"it printed {printed}; the old history ended at {before}, and the new one is at {true}"] * (printed != true)


main(check)
