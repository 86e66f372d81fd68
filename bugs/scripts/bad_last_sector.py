"""An only voter whose log has a bad record that was synced stops, and names the file and the offset. It does not serve without it.

The member takes 300 small puts and is stopped cleanly, so no write is torn and power is never lost. Then the 4 KiB block that holds
the end of the log goes bad. CONTROL=1 spoils the block before that one.
"""

import os
import time

from etcdrig import STORE, Kv, get, main, need, until

CONTROL = os.environ.get("CONTROL") == "1"
BLOCK = 4096


def check(rig):
    store = rig.store()
    kv, log = Kv(STORE), lambda: max((rig.dir / "store").glob("log-*"))
    written, end = 0, lambda: len(log().read_bytes().rstrip(b"\0"))
    while written < 300 or end() % BLOCK < 3000:
        newest, written = kv.put(f"/key/{written:04}", "acknowledged"), written + 1
    time.sleep(1)
    store.terminate()
    need(store.wait(20) == 0, "it did not stop cleanly")
    at = end() // BLOCK * BLOCK - (BLOCK if CONTROL else 0)
    with open(log(), "r+b") as file:
        file.seek(at)
        file.write(bytes(BLOCK))
    store = rig.spawn(STORE, "store", "--data-dir", "store")
    need(until(lambda: store.poll() is not None or get(STORE, "/readyz", 2)[0] == 200, 30), "it neither stopped nor served")
    lines = (rig.dir / f"{STORE}.log").read_text().splitlines()
    if store.poll() is not None:
        print("it stops:", lines[-1])
        return []
    kv = Kv(STORE)
    left, warnings = kv.call("KV/Range", f1="/key/", f2="/key0", f9=1)[4], sum("WARN" in it or "ERROR" in it for it in lines)
    return (
        [
            f"it serves {left} of {written} acknowledged keys, with {warnings} warnings; a new write got revision {kv.put('/new', 'x')}, after {newest}"
        ]
        if left < written
        else []
    )


main(check)
