"""Right: a watch from the current revision is never cancelled as compacted, and `compact_revision` can be watched.

The last write deletes 20 MiB, and the store stays idle for --history-age. A client then reads a key that never changed, and watches it
from the revision of that answer. Another watches from an old revision, and goes on from `compact_revision`. CONTROL=1 deletes 2 MiB.
"""

import os
import time

from etcdrig import FULL, SIDE, STORE, Kv, main

CONTROL = os.environ.get("CONTROL") == "1"


def cancellation(port, start):
    """`compact_revision`, or None if the watch stays open."""
    kv = Kv(port, 2)
    try:
        answer = kv.watch("/registry/quiet/", start)
        while not answer[4]:
            answer = kv.receive()
        return answer[5]
    except TimeoutError:
        return None


def check(rig):
    rig.store("--history-age", "2s")
    kv, faults = Kv(STORE), []
    first = kv.put("/registry/quiet/a", "x")
    for number in range(2 if CONTROL else 20):
        kv.put(f"/registry/bulk/{number}", os.urandom(1 << 20))
    kv.call("KV/DeleteRange", f1="/registry/bulk/", f2="/registry/bulk0")
    time.sleep(8)
    rig.cache(FULL, "--etcd-listen", f"127.0.0.1:{SIDE}")
    for name, port in (("store", STORE), ("cache", SIDE)):
        head = Kv(port).call("KV/Range", f1="/registry/quiet/a").revision
        if (hint := cancellation(port, head)) is not None:
            is_readable = Kv(port).call("KV/Range", f1="/registry/quiet/a", f4=hint) is not None
            faults.append(
                f"the {name} cancels a watch from the current revision (compact_revision: +{hint - head}, readable: {is_readable})"
            )
        if (hint := cancellation(port, first)) and cancellation(port, hint) is not None:
            faults.append(f"the {name} names a compact_revision ({hint - head:+}) that cannot be watched")
    return faults


main(check)
