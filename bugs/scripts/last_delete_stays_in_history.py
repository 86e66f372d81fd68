"""History is bounded by --history-age and --history-bytes, and what is compacted is freed 3 s later.

A store with limits of 2 s and 16 MiB deletes 300 MiB in one request, and then takes no write. CONTROL=1 adds one small put.
"""

import os
import time

from etcdrig import STORE, Kv, main, metric, need, until

CONTROL = os.environ.get("CONTROL") == "1"


def check(rig):
    rig.store("--history-age", "2s", "--history-bytes", "16MiB")
    kv, held = Kv(STORE), lambda: int(metric(STORE, "tidemark_store_history_bytes")) >> 20
    for number in range(300):
        kv.put(f"/bulk/{number}", os.urandom(1 << 20))
    need(kv.call("KV/DeleteRange", f1="/bulk/", f2="/bulk0")[2] == 300 and held() >= 300, "the delete is not in the history")
    if CONTROL:
        kv.put("/next", "x")
    began = time.monotonic()
    until(lambda: held() <= 16, 30, 0.2)
    print(f"{held()} MiB of history after {time.monotonic() - began:.0f} s")
    return [f"{held()} MiB are still held after 30 s"] if held() > 16 else []


main(check)
