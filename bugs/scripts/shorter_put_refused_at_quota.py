"""Right: a store at its quota still takes "puts that do not lengthen their value" (operations-store.md, History and memory).

A key holds 50 bytes of JSON. The store is filled to its quota with new keys, and the key is overwritten with the 4 bytes `done`.
CONTROL=1 starts with 50 bytes that are not JSON.
"""

import os

from etcdrig import *

OLD = '{"state":"running","pad":"aaaaaaaaaaaaaaaaaaaaaa"}'


def check(rig):
    rig.store("--quota-bytes", "1MiB")
    kv, count = Kv(STORE), 0
    kv.put("/app/job", "x" * len(OLD) if os.environ.get("CONTROL") else OLD)
    for size in (10_000, 100, 0):
        while kv.call("KV/Put", f1=f"/fill/{count}", f2="x" * size):
            count += 1
    size = 1
    while kv.call("KV/Put", f1=f"/fill/{count - 1}", f2="x" * size):
        size += 1
    need(count > 100, "the store did not fill")
    done = etcdctl(STORE, "put", "/app/job", "done")
    return [f"a put that shortens a value from {len(OLD)} to 4 bytes gets: {done.stderr.splitlines()[-1]}"] if done.returncode else []


main(check)
