"""Right: "a lease never ends early", and a late renewal "is sent again, by another connection and member" (docs/etcd-api.md).

One client renews 4,000 leases of 3 s once a second, on one stream to a follower, as etcd's clients do. Each sync of that follower then
takes 0.4 s for 12 s, while the other two are quick. Every lease must keep its key. Needs cc. CONTROL=1 slows the other follower's disk.
"""

import contextlib
import select
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from etcdrig import BASE, SETTINGS, Kv, main, metric, need, pb, url
from plain_settings import CONTROL

PORTS, LEASES, GRANTERS = [BASE, BASE + 1, BASE + 2], range(1, 4001), 16
SLOW_DISK = """
#include <stdlib.h>
#include <unistd.h>
int fdatasync(int fd) {
    return usleep(access(getenv("SLOW"), F_OK) == 0 ? 400000 : 200);
}
"""


def renew(port):
    kv, renewals = Kv(port), [pb(f1=lease) for lease in LEASES]
    kv.open("Lease/LeaseKeepAlive")
    with contextlib.suppress(OSError):
        while True:
            next_round = time.monotonic() + 1
            for renewal in renewals:
                kv.send(renewal)
            # It reads the answers as they come, and does not wait for late ones.
            while (left := next_round - time.monotonic()) > 0:
                if kv.pending or select.select([kv.socket], [], [], left)[0]:
                    kv.pump()
            kv.body.clear()


def grant(port, leases):
    kv = Kv(port)
    for lease in leases:
        kv.call("Lease/LeaseGrant", f1=3, f2=lease)
        kv.put(f"/held/{lease}", "", lease)


def check(rig):
    subprocess.run(["cc", "-shared", "-fPIC", "-o", rig.dir / "slow.so", "-xc", "-"], input=SLOW_DISK, text=True, check=True)
    named = ",".join(f"s{port}={url(port)}" for port in PORTS)
    for port in PORTS:
        SETTINGS.update(LD_PRELOAD=str(rig.dir / "slow.so"), SLOW=f"slow{port}")
        rig.spawn(port, "store", "--data-dir", f"s{port}", "--name", f"s{port}", "--members", named)
    for port in PORTS:
        rig.ready(port)
    own, other, leader = sorted(PORTS, key=lambda port: metric(port, "tidemark_raft_is_leader"))
    threading.Thread(target=renew, args=(own,), daemon=True).start()
    with ThreadPoolExecutor(GRANTERS) as pool:
        list(pool.map(lambda n: grant(leader, LEASES[n::GRANTERS]), range(GRANTERS)))
    lost = lambda: len(LEASES) - Kv(leader).call("KV/Range", f1="/held/", f2="/held0", f9=1)[4]
    time.sleep(4)
    need(not lost(), "the machine is too busy: leases ended with no fault")
    (rig.dir / f"slow{other if CONTROL else own}").touch()
    time.sleep(12)
    return [f"{lost()} of {len(LEASES)} renewed leases have ended, with their keys"] * bool(lost())


main(check)
