"""Right: once a burst of writes is over and all links are quick again, consistent reads are as quick as before.

Two caches name each other and an inner cache, which follows the store. Each one's link to the inner cache is too thin for a burst, for a few seconds.
Consistent lists are timed before, and from 5 s after. CONTROL=1 has the bursts without the thin links.
"""

import statistics

from etcdrig import SIDE, SIDE2, Kv
from switched_relay import Relay
from alone import *

CONTROL = os.environ.get("CONTROL") == "1"
INNER, INNER_SIDE = BASE + 1, BASE + 2


def median_ms() -> float:
    waits = []
    for port in [FULL, FULL2] * 20:
        began = time.monotonic()
        need(get(port, "/api/v1/pods")[0] == 200, "a list failed")
        waits.append(time.monotonic() - began)
        time.sleep(0.1)
    return statistics.median(waits) * 1000


def check(rig):
    rig.store()
    kv = Kv(STORE)
    kv.put("/registry/pods/default/a", pod("a"))
    rig.cache(INNER, "--etcd-listen", f"127.0.0.1:{INNER_SIDE}")
    inward, across = [Relay(BASE + 12, INNER_SIDE), Relay(BASE + 13, INNER_SIDE)], [Relay(BASE + 14, SIDE2), Relay(BASE + 15, SIDE)]
    for nth in 0, 1:
        across[nth].cut()  # So that both begin at the inner cache.
        rig.stores = [BASE + 12 + nth, BASE + 14 + nth]
        rig.cache(FULL + nth, "--etcd-listen", f"127.0.0.1:{SIDE + nth}")
    for link in across:
        link.heal()
    before = median_ms()
    time.sleep(17)  # Until each has asked the other.
    moves = lambda nth: metric(FULL + nth, "tidemark_cache_feed_moves_total")
    for nth, link in enumerate(inward):
        link.rate, earlier, end = None if CONTROL else 400_000, moves(nth), time.monotonic() + 6
        while moves(nth) == earlier and time.monotonic() < end:
            kv.put("/registry/other/large", os.urandom(60_000))
            time.sleep(0.02)
        link.rate = None
        time.sleep(3)
    time.sleep(2)
    after = median_ms()
    print(f"median list: {before:.0f} ms before, {after:.0f} ms after")
    return [f"the median consistent list takes {after:.0f} ms after the bursts, and took {before:.0f} ms before"] * (after > before + 40)


main(check)
