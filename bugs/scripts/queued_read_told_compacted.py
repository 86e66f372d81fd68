"""Right: a cache passes a read from before its window upstream, and says "compacted" only if the store has compacted.

A client reads at a revision that is in the cache's window. The read is a large one, and waits for its turn behind slow
readers. Meanwhile the revision leaves the window. Nothing is ever compacted.
CONTROL=1 leaves the slow readers out, and reads just as late.
"""

from etcdrig import SIDE, Kv, pb
from alone import *

CONTROL = os.environ.get("CONTROL") == "1"


def check(rig):
    rig.store()
    store = Kv(STORE)
    for i in range(24):
        store.put(f"/registry/big/{i}", os.urandom(1 << 20))
    rig.cache(FULL, "--etcd-listen", f"127.0.0.1:{SIDE}", "--window-age", "2s")
    revision = store.put_all([(f"/registry/small/{i}", "v") for i in range(3000)])
    store.put("/registry/other", "v")
    request = {"f1": "/registry/small/", "f2": "/registry/small0", "f4": revision}
    need(Kv(SIDE).call("KV/Range", **request), "the read fails inside the window")
    slow = [Kv(SIDE) for _ in range(0 if CONTROL else 64)]
    for reader in slow:
        reader.open("KV/Range")
        reader.send(pb(f1="/registry/big/", f2="/registry/big0"), last=True)
    time.sleep(0.5)
    reader = Kv(SIDE)
    reader.open("KV/Range")
    if not CONTROL:
        reader.send(pb(**request), last=True)
    for _ in range(8):
        store.put("/registry/other", "v")
        time.sleep(0.5)
    if CONTROL:
        reader.send(pb(**request), last=True)
    [it.socket.close() for it in slow]
    answer = reader.receive()
    need(Kv(SIDE).call("KV/Range", **request), "the same read fails when it is sent again")
    refused = [line for line in get(FULL, "/metrics")[1].decode().splitlines() if "responses_total" in line and "OutOfRange" in line]
    need(answer or refused, "the read failed for another reason")
    return [] if answer else ["a read of a revision that the store has got OutOfRange (compacted), and succeeded when it was sent again"]


main(check)
