"""After a burst of new pods with 31 labels each, a running cache is fresh about as soon as after one with 33, and refuses no read.

One task inserts each of the 3.1 million postings by itself, and all consistent reads wait for it. Above 32 labels an object has one posting.
CONTROL=1 gives each pod 33 labels.
"""

from bulk import calls, field
from alone import *

PODS, LABELS = 100_000, 33 if os.environ.get("CONTROL") else 31


def check(rig):
    rig.store()
    cache = rig.cache(FULL)
    value = lambda i: '{{"metadata":{{"labels":{{{}}}}}}}'.format(",".join(f'"l{k}":"v{i}"' for k in range(LABELS)))
    values = [field(2, value(i)) for i in range(10)]
    puts = [field(2, field(2, field(1, f"/registry/pods/s{i % 1000}/p{i}") + values[i % 10])) for i in range(PODS)]
    transactions = [b"".join(puts[i : i + 100]) for i in range(0, PODS, 100)]
    began = time.monotonic()
    calls(STORE, "KV/Txn", transactions, 32)
    written, statuses = time.monotonic(), []
    need(until(lambda: statuses.append(get(FULL, "/api/v1/nodes/n1")[0]) or statuses[-1] == 404, 120, 0.2), "the cache never caught up")
    stale = time.monotonic() - written
    used = sum(map(int, Path(f"/proc/{cache.pid}/stat").read_text().split(")")[1].split()[11:13])) / 100
    print(
        f"  the writes took {written - began:.1f} s. The cache was fresh {stale:.1f} s later, and had used {used:.1f} s of processor time"
    )
    return [f"the cache refused reads until {stale:.0f} s after the last write"] * (429 in statuses)


main(check)
