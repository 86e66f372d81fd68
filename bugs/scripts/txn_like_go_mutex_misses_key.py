"""Right: a Txn is answered as by etcd, unless it is the one with which Go's mutex or election joins a line (docs/etcd-api.md: Differences from etcd).

Each Txn creates `NAME/LEASE` or else reads, as Go's does, but with other reads. The key exists, and another was written after it.
etcd and the store get the same requests. CONTROL=1 does not name the key after its lease.
"""

from alone import *
from etcdrig import ETCDS, Kv, etcd, pb

LEASE = 0x77


def answers(port):
    kv, found = Kv(port), {}
    need(kv.call("Lease/LeaseGrant", f1=300, f2=LEASE), "no lease")
    key = "l/mine" if os.environ.get("CONTROL") == "1" else f"l/{LEASE:x}"
    get, line = {"f1": key}, {"f1": "l/", "f2": "l0"}
    owner = line | {"f3": 1, "f5": 1, "f6": 2}
    cases = {
        "max_mod_revision": lambda at: [get | {"f11": at}],
        "min_mod_revision": lambda at: [get | {"f10": at + 1}],
        "revision": lambda at: [get | {"f4": at}],
        "keys_only": lambda at: [get | {"f8": 1}],
        "count_only": lambda at: [get | {"f9": 1}],
        "range_end": lambda at: [get | {"f2": "l0"}],
        "owner with max_mod_revision": lambda at: [get, owner | {"f11": at + 1}],
        "owner by mod_revision": lambda at: [get, owner | {"f6": 3}],
        "owner by version": lambda at: [get, owner | {"f5": 2, "f6": 1}],
        "a third read": lambda at: [get, owner, line | {"f11": at + 1}],
    }
    for name, reads in cases.items():
        kv.call("KV/DeleteRange", **line)
        at = kv.put(key, "v", LEASE)
        kv.put("l/z", "v")
        ranges = [pb(f1=pb(**read)) for read in reads(at)]
        answer = kv.call("KV/Txn", f1=pb(f2=1, f3=key, f5=0), f2=[pb(f2=pb(f1=key, f3=LEASE)), *ranges[1:]], f3=ranges)
        need(answer, f"{name}: the Txn failed")
        keys = [[(it[1], it[3] - at, it[4]) for it in result.each(1)[0].each(2)] for result in answer.each(3)]
        found[name] = (answer.revision - at, keys)
    return found


def check(rig):
    rig.store()
    etcd(rig)
    ours, theirs = answers(STORE), answers(ETCDS[0])
    differing = [name for name in theirs if ours[name] != theirs[name]]
    [print(f"{name}: etcd {theirs[name]}, the store {ours[name]}") for name in differing]
    return [f"the answer is not etcd's with {', '.join(differing)}"] * bool(differing)


main(check)
