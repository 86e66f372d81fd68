"""Right: once its Lock calls are answered, a cache gives back the connections that it opened for them.

In each round 1,000 Lock calls wait 2 s at a cache in front of one member, and all are granted. Nothing fails. The member may
open 512 files (FILES), so that the end comes soon. CONTROL=1 has the calls wait 0.3 s.
"""

from alone import *
from etcdrig import SIDE, Kv, launch, pb
from h2lite import Client

WAITERS, FILES = 1000, int(os.environ.get("FILES", 512))
WAIT = 0.3 if os.environ.get("CONTROL") == "1" else 2
GRPC = {"content-type": "application/grpc", "te": "trailers"}


def lock_all(direct, client):
    holder, waiter = (direct.call("Lease/LeaseGrant", f1=600)[2] for _ in range(2))
    direct.put_all([(f"/l{i}/{holder:x}", "") for i in range(WAITERS)], holder)
    requests = [pb(f1=f"/l{i}", f2=waiter) for i in range(WAITERS)]
    calls = [client.open("/v3lockpb.Lock/Lock", "POST", len(it).to_bytes(5, "big") + it, GRPC) for it in requests]
    time.sleep(WAIT)
    direct.call("Lease/LeaseRevoke", f1=holder)
    until(lambda: all(it.ending for it in calls), 15)
    direct.call("Lease/LeaseRevoke", f1=waiter)
    return sum(not it.body for it in calls)


def check(rig):
    launch(rig, STORE, "prlimit", f"--nofile={FILES}", TIDEMARK, "store", "--data-dir", "store", "--listen", f"127.0.0.1:{STORE}")
    rig.ready(STORE)
    rig.cache(FULL, "--etcd-listen", f"127.0.0.1:{SIDE}")
    direct, client = Kv(STORE), Client(SIDE)
    before, began, failed, rounds = metric(STORE, "tidemark_connections"), time.monotonic(), 0, 0
    while not failed and time.monotonic() - began < 35:
        failed, rounds = lock_all(direct, client), rounds + 1
    time.sleep(3)
    after, limit = (metric(STORE, it) for it in ("tidemark_connections", "tidemark_connections_limit"))
    print(f"  {rounds} rounds; the member had {before:.0f} connections, and has {after:.0f} of {limit:.0f}")
    faults = [f"no call waits, but the member has {after - before:.0f} more connections than before"] * (after > before + 5)
    faults += [f"{failed} Lock calls failed in round {rounds}"] * bool(failed)
    if (status := get(STORE, "/readyz", 3)[0]) != 200:
        faults.append(f"the member's /readyz says {status}")
    try:
        need(Kv(STORE, 3).call("KV/Put", f1="/other", f2="v"), "refused")
    except (OSError, RuntimeError):
        faults.append("a new client cannot write at the member")
    return faults


main(check)
