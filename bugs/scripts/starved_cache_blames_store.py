"""A cache that is short of processor time does not take that for a fault of the store.

Three members take 3,000 writes a second. For 30 s a `full` cache or an `edge` runs for only 4 ms in every 400. A move to another member
loses what was on its way, and makes an edge join all its slices again. The feed may move twice: once to try, and once to go home.
CONTROL=1 starves nobody.
"""

import signal
import time

from trial import CONTROL, Finding, Fleet, main, phase, workload

MOST_MOVES = 2


def check(cluster, edges):
    cluster.start(stores=3, edges=edges)
    fleet = Fleet(cluster, workload(pods=10_000, writes=3000, agents=200), phase("starved", 31), phase("end", 15))
    cache = (cluster.edges or cluster.caches)[0]
    fleet.wait_for("starved")
    before, end = cache.metric("tidemark_cache_feed_moves_total"), time.monotonic() + 30
    while time.monotonic() < end:
        cache.process.send_signal(signal.SIGCONT if CONTROL else signal.SIGSTOP)
        time.sleep(0.396)
        cache.process.send_signal(signal.SIGCONT)
        time.sleep(0.004)
    moves = cache.metric("tidemark_cache_feed_moves_total") - before
    fleet.finish()
    return [Finding(moves <= MOST_MOVES, f"the feed moved {moves:.0f} times (mark {MOST_MOVES})"), fleet.promises()]


def full(cluster):
    return check(cluster, edges=0)


def edge(cluster):
    return check(cluster, edges=1)


main(full, edge)
