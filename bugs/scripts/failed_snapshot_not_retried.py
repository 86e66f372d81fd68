"""A snapshot that cannot be written is tried again, so that a restart has little to replay.

A limit on the size of files, which the log stays below, makes one snapshot fail. It had come due by the count of commands, as it does
with small or compressible values. Then the writes end and the limit is lifted. CONTROL=1 makes it come due by the log's size.
"""

import os
import resource

from etcdrig import STORE, Kv, main, metric, need, until

CONTROL = os.environ.get("CONTROL") == "1"
# A value of up to 256 KiB is packed before the log, and zeros would then cost next to nothing to replay.
UNPACKED_BYTES = 257 << 10


def check(rig):
    store = rig.store("--snapshot-log-bytes", "8MiB")
    kv, snapshots = Kv(STORE), lambda: {it.name for it in (rig.dir / "store").glob("snapshot-*")}
    for number in range(70):
        kv.put(f"/bulk/{number}", os.urandom(128 << 10))
    before = until(snapshots, 10)
    need(before, "there was no first snapshot")
    resource.prlimit(store.pid, resource.RLIMIT_FSIZE, (4 << 20, resource.RLIM_INFINITY))
    failures = lambda: metric(STORE, "tidemark_raft_snapshot_failures_total")
    for number in range(2000):
        kv.put("/value", os.urandom(128 << 10) if CONTROL else bytes(UNPACKED_BYTES))
        if until(failures, 0.005, 0.005):
            break
    need(failures(), "no snapshot failed")
    resource.prlimit(store.pid, resource.RLIMIT_FSIZE, (resource.RLIM_INFINITY, resource.RLIM_INFINITY))
    return [] if until(lambda: snapshots() - before, 30) else ["no snapshot was written in the 30 s after there was room again"]


main(check)
