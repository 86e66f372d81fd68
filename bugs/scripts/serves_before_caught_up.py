"""A member that has not caught up since its start answers no read, not even a serializable one.

A follower is stopped with SIGTERM, and the others take 200 writes. It is started again while the other follower is paused for a
moment, and the leader is killed while it is catching up. CONTROL=1 does not kill the leader.
"""

import os
import signal
import time

from etcdrig import BASE, Kv, main, need, until, url

CONTROL = os.environ.get("CONTROL") == "1"
PORTS = [BASE, BASE + 1, BASE + 2]


def call(port, method, **fields):
    try:
        return Kv(port, 2).call(method, **fields)
    except OSError:
        return None


def check(rig):
    running = dict(zip(PORTS, rig.three_stores()))
    members = ",".join(f"s{port}={url(port)}" for port in PORTS)
    is_leader = lambda port: (status := call(port, "Maintenance/Status"))[4] == status[1, 2]
    late, other, leader = sorted(PORTS, key=is_leader)
    kv = Kv(leader)
    stopped_at = kv.put("/balance", "old")
    running[late].terminate()
    running[late].wait()
    for number in range(200):
        kv.put(f"/bulk/{number}", os.urandom(1 << 20))
    written = kv.put("/balance", "new")
    time.sleep(1)

    running[other].send_signal(signal.SIGSTOP)
    rig.spawn(late, "store", "--data-dir", f"s{late}", "--name", f"s{late}", "--members", members)
    has_begun = lambda: (status := call(late, "Maintenance/Status")) and status.revision > stopped_at
    need(until(has_begun, 10, 0.001), "it did not begin to catch up")
    if not CONTROL:
        rig.kill(running[leader])
    running[other].send_signal(signal.SIGCONT)
    read = until(lambda: call(late, "KV/Range", f1="/balance", f7=1), 30, 0.001)
    need(read, "it never served")
    print(f"its first answer: {read[2, 5]!r}, {written - read.revision} revisions before a write that was acknowledged before it started")
    return [] if read.revision >= written else [f"it answered a read {written - read.revision} revisions behind the store at its start"]


main(check)
