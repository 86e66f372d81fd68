"""A RangeStream whose revision leaves the history must end with `required revision has been compacted` (etcd-api.md, Limits), after whole messages.

The reader pauses, the store is compacted, and 13 s later it reads on. SIZE is the values' size. CONTROL=1 leaves the compaction out.
"""

import time
from etcdrig import *

SIZE = int(os.environ.get("SIZE", 300_000))


def check(rig):
    rig.store()
    kv = Kv(STORE)
    count = 60_000_000 // SIZE
    step = max(1, min(128, 1_000_000 // SIZE))
    for i in range(0, count, step):
        kv.put_all([(f"/k/{j:06}", os.urandom(SIZE // 2).hex()) for j in range(i, i + step)])
    reader = Kv(STORE)
    reader.frame(4, 0, 0, struct.pack(">HI", 4, 65535))
    reader.open("KV/RangeStream")
    reader.send(pb(f1="/k/", f2="/k0"), last=True)
    time.sleep(1)
    kv.put("/x", "x")
    revision = kv.put("/x", "y")
    os.environ.get("CONTROL") == "1" or need(kv.call("KV/Compact", f1=revision), "no compaction")
    end = time.time() + 17
    reader.socket.settimeout(0.5)
    while time.time() < end:
        try:
            reader.pump()
        except TimeoutError:
            pass
    reader.socket.settimeout(10)
    reader.frame(8, 0, reader.stream, struct.pack(">I", 1 << 30))
    messages = 0
    while reader.receive():
        messages += 1
    print(f"  {messages} messages, and {len(reader.body)} bytes more")
    return [f"the stream ended {len(reader.body)} bytes into a message, which Go's client reports as Internal"] * bool(reader.body)


main(check)
