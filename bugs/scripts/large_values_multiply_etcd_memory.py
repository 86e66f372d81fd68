"""A starting cache costs etcd one copy of the data, and does not multiply its memory.

etcd holds 500 values of 1 MiB, as Helm's releases are. One cache starts. CONTROL=1 stores the same bytes as values of 16 KiB.
"""

import os
import threading
import time
from pathlib import Path

from etcdrig import ETCDS, FULL, Kv, etcd, main, metric

MIB, PIECES = 500, 64 if os.environ.get("CONTROL") else 1


def check(rig):
    [member] = etcd(rig)
    kv = Kv(ETCDS[0])
    for n in range(MIB):
        kv.put_all([(f"/registry/releases/r{n:03}-{piece}", os.urandom((1 << 20) // PIECES)) for piece in range(PIECES)])
    heap = lambda: int(Path(f"/proc/{member.pid}/status").read_text().split("RssAnon:")[1].split()[0]) >> 10
    seen, filled = [heap()], threading.Event()

    def sample():
        while not filled.wait(0.05):
            seen.append(heap())

    sampler = threading.Thread(target=sample)
    sampler.start()
    rig.cache(FULL)
    time.sleep(1)
    filled.set()
    sampler.join()
    sent = metric(ETCDS[0], "etcd_network_client_grpc_sent_bytes_total") / (1 << 20)
    found = f"for {MIB} MiB of values etcd sent {sent:.0f} MiB, and its heap went from {seen[0]} to {max(seen)} MiB"
    print(found)
    return [found] if sent > 1.5 * MIB or max(seen) - seen[0] > 2.5 * MIB else []


main(check)
