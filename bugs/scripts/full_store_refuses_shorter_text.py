"""Right: a store at its quota still takes "puts that do not lengthen their value" (docs/operations-store.md, History and memory).

A store is filled to its quota with JSON values of 1,000 bytes. Each is then overwritten with 900 bytes of text.
CONTROL=1 fills it with text.
"""

import os

from etcdrig import *

OLD = "x" * 1000 if os.environ.get("CONTROL") == "1" else json.dumps({"x": "x" * 991})


def check(rig):
    rig.store("--quota-bytes", "256KiB")
    kv, count = Kv(STORE), 0
    while count < 1000 and kv.call("KV/Put", f1=f"/app/{count}", f2=OLD):
        count += 1
    need(100 < count < 1000, "the store did not fill")
    for n in range(count):
        if not kv.call("KV/Put", f1=f"/app/{n}", f2="y" * 900):
            refusal = etcdctl(STORE, "put", f"/app/{n}", "y" * 900).stderr
            need("space exceeded" in refusal, f"the put failed otherwise: {refusal}")
            return [f"after {n} of {count} puts that shorten a value, the next gets: {refusal.splitlines()[-1]}"]
    return []


main(check)
