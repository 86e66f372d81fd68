"""Right: history is bounded by --history-age and --history-bytes, also when two large writes come in a row.

A store with limits of 2 s and 16 MiB deletes 30 MiB, frees that, deletes 100 MiB and takes no other write. CONTROL=1 puts one key between the two.
"""

import os

from etcdrig import STORE, Kv, main, metric, need, until

CONTROL = os.environ.get("CONTROL") == "1"


def check(rig):
    rig.store("--history-age", "2s", "--history-bytes", "16MiB")
    kv, held = Kv(STORE), lambda: int(metric(STORE, "tidemark_store_history_bytes")) >> 20
    for number in range(130):
        kv.put(f"/{'a' if number < 30 else 'b'}/{number}", os.urandom(1 << 20))
    kv.call("KV/DeleteRange", f1="/a/", f2="/a0")
    need(until(lambda: held() <= 16, 20, 0.2), "the first delete stays")
    if CONTROL:
        kv.put("/between", "x")
    need(kv.call("KV/DeleteRange", f1="/b/", f2="/b0")[2] == 100 and held() >= 100, "the second delete is not in the history")
    return [] if until(lambda: held() <= 16, 15, 0.2) else [f"{held()} MiB are still held after 15 s"]


main(check)
