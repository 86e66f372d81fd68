"""Right: after a restart of all of etcd, "a precondition fails once" (docs/guarantees.md), and a transaction that only reads changes nothing.

A leader holds a key with a lease, and guards each write by that key's mod_revision. etcd and the cache restart with nothing lost. A transaction that only
compares must leave the key alone, and one of three guarded writes must succeed. CONTROL=1 restarts only the cache.
"""

from etcdrig import ETCDS, FULL, SIDE, Kv, etcd, main, pb
from plain_settings import CONTROL

KEY, ETCD_SIDE = "/app/leader", f"--etcd-listen=127.0.0.1:{SIDE}"


def check(rig):
    [server] = etcd(rig)
    cache = rig.cache(FULL, ETCD_SIDE)
    won = Kv(SIDE).put(KEY, "me", Kv(SIDE).call("Lease/LeaseGrant", f1=300)[2])
    rig.kill(cache)
    if not CONTROL:
        rig.kill(server)
        etcd(rig)
    rig.cache(FULL, ETCD_SIDE)

    guarded = lambda *steps: (answer := Kv(SIDE).call("KV/Txn", f1=pb(f2=2, f3=KEY, f6=won), f2=list(steps))) and answer[2]
    guarded()
    now = Kv(ETCDS[0]).call("KV/Range", f1=KEY)[2, 3]
    faults = [f"a transaction without a write took the key from revision {won} to {now}"] * (now != won)
    if not any(guarded(pb(f2=pb(f1="/app/work", f2="done"))) for _ in range(3)):
        faults.append("all of the leader's writes fail, though it still holds the key")
    return faults + ["it cannot release the key either"] * (not guarded(pb(f3=pb(f1=KEY))))


main(check)
