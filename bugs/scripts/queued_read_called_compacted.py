"""Right: a member refuses a read as compacted only if the store has compacted its revision (docs/etcd-api.md).

A follower is cut off while 120 MB are written, and catches up by a snapshot. Nothing is ever compacted. Slow clients take up its room for large
reads, so 100 serializable reads at a recent revision wait there. The slow clients leave as it reads the snapshot. No read may be told "compacted".
With CONTROL=1 they leave when it has caught up.
"""

import os
import struct
import time

from etcdrig import SETTINGS, Kv, get, main, metric, need, pb, until
from plain_settings import CONTROL
from split_network import Network, call, real, spawn

MEMBERS = [1, 2, 3]
COMPACTED = 'tidemark_etcd_responses_total{method="Range",resource="other",code="OutOfRange"}'


def check(rig):
    network = Network(MEMBERS)
    SETTINGS.update(TIDEMARK_SNAPSHOT_LOG_BYTES="1MiB")
    for n in MEMBERS:
        spawn(rig, n, {m: m for m in MEMBERS})
    for n in MEMBERS:
        rig.ready(real(n))
    late = next(n for n in MEMBERS if not metric(real(n), "tidemark_raft_is_leader"))
    port, good = real(late), Kv(real(late % 3 + 1))
    past = good.put_all([(f"/w/{nth}", os.urandom(2000)) for nth in range(2100)])
    good.put("/later", "x")
    call(late, "KV/Range", f1="/later")
    network.split(late)
    for _ in range(240):
        good.put_all([(f"busy/{nth}", os.urandom(4000)) for nth in range(128)])
    time.sleep(4.5)
    network.split()
    need(until(lambda: b"fetching a snapshot" in (rig.dir / f"{port}.log").read_bytes(), 20, 0.005), "it fetches no snapshot")
    slow, readers = [Kv(port) for _ in range(64)], [Kv(port) for _ in range(100)]
    for kv in slow:
        kv.frame(4, 0, 0, struct.pack(">HI", 4, 1))
    for kv in slow + readers:
        kv.open("KV/Range")
        kv.send(pb(f1="/w/", f2="/w0", f7=1, **({} if kv in slow else {"f3": 1, "f4": past, "f5": 2, "f6": 3})), last=True)
    need(until(lambda: metric(port, "tidemark_raft_snapshots_installed_total"), 30, 0.002), "it got no snapshot")
    if CONTROL:
        rig.ready(port)
    for kv in slow:
        kv.socket.close()
    answered = sum(bool(kv.receive()) for kv in readers)
    need(until(lambda: call(late, "KV/Range", f1="/w/0", f4=past), 20), "the store has compacted that revision")
    refused = sum(int(line.split()[-1]) for line in get(port, "/metrics")[1].decode().splitlines() if line.startswith(COMPACTED))
    return [f"{refused} reads were refused as compacted, and {answered} answered; that revision is served again now"] * bool(refused)


main(check)
