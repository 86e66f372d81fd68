"""A Txn with only compares is linearizable at a cache: it sees every write that was acknowledged before it began.

Three members of etcd, and no fault. A key outside --prefix is written at the leader, and then compared at a cache that uses a follower.
CONTROL=1 puts the key under --prefix.
"""

import os
import time

from etcdrig import ETCDS, FULL, SIDE, Kv, etcd, main, need, pb

KEY = "/registry/owner" if os.environ.get("CONTROL") else "/app/owner"


def check(rig):
    etcd(rig, 3)
    status = {port: Kv(port).call("Maintenance/Status") for port in ETCDS}
    [leader] = [port for port, it in status.items() if it[1, 2] == it[4]]
    at_leader = Kv(leader)
    at_leader.put("/registry/other", "")
    rig.stores = [port for port in ETCDS if port != leader]
    rig.cache(FULL, "--etcd-listen", f"127.0.0.1:{SIDE}")
    at_cache, end, tries, stale = Kv(SIDE), time.monotonic() + 20, 0, 0
    while time.monotonic() < end and stale < 5:
        tries += 1
        written = at_leader.put(KEY, str(tries))
        answer = at_cache.call("KV/Txn", f1=pb(f2=3, f3=KEY, f7=str(tries - 1)))
        need(answer, "a Txn failed")
        if answer[2]:
            stale += 1
            print(f"the write was acknowledged at {written}; a later Txn found the old value, at {answer.revision}")
    return [f"{stale} of {tries} Txns with only a compare found the value from before an acknowledged write"] if stale else []


main(check)
