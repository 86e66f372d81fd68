"""In front of etcd, at 3,000 writes a second of 5 KB, a cache that was paused for 15 s answers consistent reads again within 10 s.

etcd sends a watch that is behind 1,000 revisions at a time, and reads all later ones again for each. From some 30,000 revisions back that is
about as slow as the writes. A new copy would take a second. A second cache, which is never paused, should refuse nothing meanwhile.
CONTROL=1 pauses for 3 s. PAUSE=20 shows that a longer pause, after which the cache copies again, is over sooner.
"""

import signal
import threading
import time

import h2lite
from bulk import call, field
from etcdrig import *

PAUSE, RATE = float(os.environ.get("PAUSE", 3 if os.environ.get("CONTROL") else 15)), 3000


def write():
    client, began = h2lite.Client(ETCDS[0]), time.monotonic()
    puts = [field(1, f"/registry/pods/default/p{i}") + field(2, pod(f"p{i}", f"n{i % 100}", 5000)) for i in range(3000)]
    for turn in range(10**9):
        time.sleep(max(0, began + turn / 10 - time.monotonic()))
        for i in range(RATE // 10):
            call(client, "KV/Put", puts[(turn * RATE // 10 + i) % len(puts)])
        while len(client.uploads) > RATE and not client.ending:
            time.sleep(0.01)


def check(rig):
    etcd(rig, int(os.environ.get("MEMBERS", 1)), "--unsafe-no-fsync", "--quota-backend-bytes", 8 << 30)
    cache = rig.cache(FULL)
    rig.cache(FULL2)
    threading.Thread(target=write, daemon=True).start()
    read = lambda port: get(port, "/api/v1/pods?fieldSelector=spec.nodeName=none", 5)[0] == 200
    head = lambda: Kv(ETCDS[0]).call("KV/Range", f1="none").revision
    time.sleep(3)
    need(read(FULL) and read(FULL2), "the caches do not keep up")
    before = head()
    cache.send_signal(signal.SIGSTOP)
    time.sleep(PAUSE)
    missed, thawed, others = head() - before, time.monotonic(), []
    cache.send_signal(signal.SIGCONT)
    need(missed > 0.9 * RATE * PAUSE, f"only {missed} writes were made")

    def ask_other():
        while not time.sleep(0.2):
            began = time.monotonic()
            others.append((read(FULL2), time.monotonic() - began))

    threading.Thread(target=ask_other, daemon=True).start()
    is_back = until(lambda: read(FULL), 100, 0.2)
    stale = time.monotonic() - thawed
    refused, copies = sum(not ok for ok, _ in others), metric(FULL, "tidemark_cache_refills_total") - 1
    print(
        f"  it missed {missed} revisions, and {'was' if is_back else 'was still not'} fresh {stale:.0f} s after the thaw, with {copies:.0f} new copies"
    )
    print(f"  etcd took {(head() - before - missed) / stale:.0f} writes a second meanwhile")
    print(
        f"  the other cache refused {refused} of {len(others)} reads, and its slowest took {max((t for _, t in others), default=0):.1f} s"
    )
    faults = [f"after a pause of {PAUSE:.0f} s the cache refused reads for {stale:.0f} s"] * (stale > 10)
    return faults + [f"the other cache refused {refused} reads"] * (refused > 0)


main(check)
