"""Right: a revision can be read for --history-age after it was last the current one, so a list in pages that takes a second ends.

The last write deletes 20 MiB, and the store stays idle. A client reads a first page at the current revision, and the second 0.5 s later.
CONTROL=1 deletes 2 MiB.
"""

import os
import time

from etcdrig import STORE, Kv, etcdctl, main

CONTROL = os.environ.get("CONTROL") == "1"


def check(rig):
    rig.store("--history-age", "10s")
    kv = Kv(STORE)
    kv.put_all([(f"/quiet/{number}", "x") for number in range(2)])
    for number in range(2 if CONTROL else 20):
        kv.put(f"/bulk/{number}", os.urandom(1 << 20))
    kv.call("KV/DeleteRange", f1="/bulk/", f2="/bulk0")
    for _ in range(36):
        revision = kv.call("KV/Range", f1="/quiet/", f2="/quiet0", f3=1).revision
        time.sleep(0.5)
        if kv.call("KV/Range", f1="/quiet/1", f2="/quiet0", f3=1, f4=revision) is None:
            said = etcdctl(STORE, "get", "/quiet/1", f"--rev={revision}").stderr.splitlines()[-1]
            return [f"no client wrote, but the revision that was current 0.5 s ago cannot be read, with --history-age 10s: {said}"]
    return []


main(check)
