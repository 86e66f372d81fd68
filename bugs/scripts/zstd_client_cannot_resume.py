"""A watch from before a cache's window is served if its key has not changed since, whichever encodings the client accepts.

grpc-go offers every compressor that the program has linked in, so a program that uses zstd elsewhere offers it here too.
The window is 1 s, only so that the check need not wait 60. CONTROL=1 offers gzip alone.
"""

import os
import time

import bulk
import h2lite
from etcdrig import FULL, SIDE, STORE, Kv, Message, main, need, pb


def check(rig):
    rig.store()
    kv = Kv(STORE)
    written = kv.put("/registry/lock/a", "1")
    rig.cache(FULL, "--etcd-listen", f"127.0.0.1:{SIDE}", "--window-age", "1s")
    for _ in range(30):
        kv.put("/registry/other", "1")
        time.sleep(0.1)
    headers = {**bulk.GRPC, "grpc-accept-encoding": "gzip" if os.environ.get("CONTROL") else "gzip,zstd"}
    create = bulk.framed(pb(f1=pb(f1="/registry/lock/a", f3=written + 1)))
    stream = h2lite.Client(SIDE).open("/etcdserverpb.Watch/Watch", "POST", create, headers, ends=False)
    time.sleep(2)
    body, answers = bytes(stream.body), []
    while body:
        end = 5 + int.from_bytes(body[1:5], "big")
        answers, body = [*answers, Message(body[5:end])], body[end:]
    need(answers, "the watch was not created")
    return ["the watch of a quiet key is cancelled as compacted"] if any(it[5] for it in answers) else []


main(check)
