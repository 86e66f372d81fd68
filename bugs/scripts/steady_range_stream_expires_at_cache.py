"""A RangeStream that is read steadily gets 5 min, and ends as compacted only if its revision is (etcd-api.md). A cache "passes a read from before its window upstream".

Nobody compacts. One small key is written five times a second, and a client reads 20 MB from the cache in 20 s. The window lasts 3 s, to keep this short.
CONTROL=1 reads from the store. DEFAULTS=1 leaves the window at its 60 s, and reads for 100 s.
"""

import contextlib
import threading
import time

from etcdrig import *

DEFAULTS = os.environ.get("DEFAULTS") == "1"
COUNT = 20_000 if DEFAULTS else 4_000


def check(rig):
    rig.store()
    kv = Kv(STORE)
    revision = kv.put_all([(f"/registry/k/{i:06}", os.urandom(2500).hex()) for i in range(COUNT)])
    rig.cache(FULL, "--etcd-listen", f"127.0.0.1:{SIDE}", *([] if DEFAULTS else ["--window-age", "3s"]))

    def write():
        with contextlib.suppress(OSError):
            while kv.put("/registry/other", "x"):
                time.sleep(0.2)

    threading.Thread(target=write, daemon=True).start()
    reader = Kv(STORE if os.environ.get("CONTROL") == "1" else SIDE)
    reader.frame(4, 0, 0, struct.pack(">HI", 4, 1 << 18))
    reader.open("KV/RangeStream")
    reader.send(pb(f1="/registry/k/", f2="/registry/k0"), last=True)
    keys, began = 0, time.monotonic()
    while message := reader.receive():
        keys += len(Message(message[1]).get(2, []))
        reader.frame(8, 0, reader.stream, struct.pack(">I", len(message[1]) + 9))
        time.sleep(len(message[1]) / 1e6)
    need(Kv(SIDE).call("KV/Range", f1="/registry/k/000000", f4=revision), "the revision is compacted indeed")
    seen = f"the stream ended after {time.monotonic() - began:.0f} s with {keys} of {COUNT} keys"
    print(f"  {seen}")
    return [f"{seen}, although the cache still answers an even older revision"] * (keys < COUNT)


main(check)
