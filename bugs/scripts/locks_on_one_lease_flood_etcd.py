"""Right: a Lock of a free name costs etcd a write or two, however many locks its lease takes at that time.

On one lease, a client asks a cache in front of etcd for 900 different free locks at once. etcd is paused for a moment, so that
the calls overlap on any machine. CONTROL=1 gives each call its own lease.
"""

import os
import signal
import time

from etcdrig import ETCDS, FULL, SIDE, Kv, etcd, main, need, pb

LOCKS = 900


def check(rig):
    (member,) = etcd(rig)
    rig.cache(FULL, "--etcd-listen", f"127.0.0.1:{SIDE}")
    kv = Kv(ETCDS[0])
    leases = [kv.call("Lease/LeaseGrant", f1=600)[2] for _ in range(LOCKS if os.environ.get("CONTROL") == "1" else 1)]
    clients = [Kv(SIDE) for _ in range(LOCKS)]
    before = kv.call("Maintenance/Status")[5]
    member.send_signal(signal.SIGSTOP)
    for number, client in enumerate(clients):
        client.open("/v3lockpb.Lock/Lock")
        client.send(pb(f1=f"job{number}", f2=leases[number % len(leases)]), last=True)
    time.sleep(0.3)
    member.send_signal(signal.SIGCONT)
    need(all(client.receive() for client in clients), "a lock was refused")
    entries = kv.call("Maintenance/Status")[5] - before
    return [f"{LOCKS} free locks took {entries} entries of etcd's log"] * (entries > 3 * LOCKS)


main(check)
