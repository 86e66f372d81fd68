"""Right: a Txn that reads a few small prefixes at one recent revision is answered, as by etcd and by 0.4.0.

The changelog refuses only a Txn "that visits over 2 million keys". This one reads 100 prefixes of one key each, at a revision
that 25,600 puts of 128 other keys have followed (8.5 s at 3,000 writes a second). The store holds 228 keys.
CONTROL=1 makes 12,800 puts. With the argument `etcd`, real etcd answers.
"""

import os
import sys

from etcdrig import *


def check(rig):
    etcd(rig) if "etcd" in sys.argv[1:] else rig.store()
    kv = Kv(rig.stores[0])
    then = kv.put_all([(f"/config/{i}/value", "v") for i in range(100)])
    reads = [pb(f1=pb(f1=f"/config/{i}/", f2=f"/config/{i}0", f4=then)) for i in range(100)]
    need(kv.call("KV/Txn", f2=reads), "the Txn was refused at once")
    kv.put_all([(f"/other/{i % 128}", "x") for i in range(12_800 if os.environ.get("CONTROL") else 25_600)])
    need(kv.call("KV/Range", f1="/config/", f2="/config0", f4=then)[4] == 100, "the revision is gone")
    answer = kv.call("KV/Txn", f2=reads)
    return (
        []
        if answer and len(answer.get(3)) == 100
        else ["a Txn that reads 100 keys of a store of 228, at a revision that is still kept, is refused"]
    )


main(check)
