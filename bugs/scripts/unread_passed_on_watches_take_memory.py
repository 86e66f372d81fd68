"""A watch stream that is not being read holds about 300 KiB, and one response from upstream. A passed-on watch counts 256 KiB.

100 streams each watch keys outside --prefix, and are not read while 10 MB are written there. CONTROL=1 puts the keys under --prefix.
"""

import os
import time

import bulk
import h2lite
from alone import resident_mib
from etcdrig import FULL, SIDE, STORE, Kv, end_of, main, need, pb, until

STREAMS, KEYS = 100, "/registry/app/" if os.environ.get("CONTROL") else "/app/"


def check(rig):
    rig.store()
    kv = Kv(STORE)
    kv.put("/registry/a", "1")
    cache = rig.cache(FULL, "--etcd-listen", f"127.0.0.1:{SIDE}")
    h2lite.STREAM_WINDOW = 65535
    client, create = h2lite.Client(SIDE), bulk.framed(pb(f1=pb(f1=KEYS, f2=end_of(KEYS))))
    streams = [client.open("/etcdserverpb.Watch/Watch", "POST", create, bulk.GRPC, is_read=False, ends=False) for _ in range(STREAMS)]
    need(until(lambda: all(it.body for it in streams), 20), "the watches were not created")
    before = resident_mib(cache)
    for n in range(500):
        kv.put(f"{KEYS}k{n % 50}", os.urandom(10_000).hex())
    time.sleep(3)
    each = (resident_mib(cache) - before) / STREAMS
    print(f"the cache grew by {each:.2f} MiB for each stream")
    return [f"each unread stream holds {each:.1f} MiB, so the 4,096 that are admitted hold {each * 4:.0f} GiB"] if each > 2 else []


main(check)
