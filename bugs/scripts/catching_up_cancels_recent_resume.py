"""Right: a watch at a member is cancelled as compacted only if the store has compacted its revision (docs/etcd-api.md).

A follower is paused while 120 MB are written, and catches up by a snapshot. Nothing is ever compacted. Meanwhile a client keeps resuming there
from five writes before the pause. It may wait or be refused, but not be told "compacted". CONTROL=1 keeps the leader's log long.
"""

import os
import signal
import time

from etcdrig import Kv, main, metric, need
from plain_settings import CONTROL


def resume(port, start):
    """The first answer after "created", or None."""
    kv = Kv(port, 30)
    with kv.socket:
        return kv.watch("/w/", start) and kv.receive()


def check(rig):
    members = rig.three_stores(*([] if CONTROL else ["--snapshot-log-bytes", "1MiB"]))
    at = next(at for at, port in enumerate(rig.stores) if not metric(port, "tidemark_raft_is_leader"))
    port, good = rig.stores[at], Kv(rig.stores[at - 1])
    start = min(good.put("/w/key", str(nth)) for nth in range(5))
    Kv(port).call("KV/Range", f1="/w/key")
    members[at].send_signal(signal.SIGSTOP)
    for _ in range(240):
        last = good.put_all([(f"busy/{nth}", os.urandom(4000)) for nth in range(128)])
    time.sleep(4.5)
    members[at].send_signal(signal.SIGCONT)
    cancelled, end = [], time.monotonic() + 30
    while not (answer := resume(port, start)) or answer.revision < last:
        need(time.monotonic() < end, "the follower did not catch up")
        cancelled += [time.monotonic()] * bool(answer and answer[5])
        time.sleep(0.005)
    need(CONTROL == (b"fetching a snapshot" not in (rig.dir / f"{port}.log").read_bytes()), "it caught up the other way")
    need(not resume(port, start)[4], "the store has compacted that revision")
    if not cancelled:
        return []
    return [
        f"for {cancelled[-1] - cancelled[0]:.2f} s, {len(cancelled)} resumes were cancelled as compacted; the same one is served again now"
    ]


main(check)
