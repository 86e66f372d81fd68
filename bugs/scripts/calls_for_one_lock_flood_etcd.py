"""Right: a Lock call costs etcd a few writes, however many calls share its lease and name.

On one lease, a client asks a cache in front of etcd for the same free lock 200 times at once. etcd is paused for a moment, so that
the calls overlap on any machine. CONTROL=1 gives each call its own name.
"""

import os
import signal
import time

from etcdrig import ETCDS, FULL, SIDE, Kv, etcd, main, need, pb


CONTROL, CALLS = os.environ.get("CONTROL") == "1", 200


def check(rig):
    (member,) = etcd(rig)
    rig.cache(FULL, "--etcd-listen", f"127.0.0.1:{SIDE}")
    kv = Kv(ETCDS[0])
    lease = kv.call("Lease/LeaseGrant", f1=600)[2]
    clients = [Kv(SIDE) for _ in range(CALLS)]
    before = kv.call("Maintenance/Status")[5]
    member.send_signal(signal.SIGSTOP)
    for number, client in enumerate(clients):
        client.open("/v3lockpb.Lock/Lock")
        client.send(pb(f1=f"job{number}" if CONTROL else "job", f2=lease), last=True)
    time.sleep(0.3)
    member.send_signal(signal.SIGCONT)
    need(all(client.receive() for client in clients), "a lock was refused")
    entries = kv.call("Maintenance/Status")[5] - before
    return [f"{CALLS} calls for one free lock took {entries} entries of etcd's log"] * (entries > 10 * CALLS)


main(check)
