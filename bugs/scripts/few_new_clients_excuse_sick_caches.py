"""Right: a sick cache gives its clients to a peer that is well and idle. Only a returning fleet excuses its delay, and not for long.

Three caches behind the shipped HAProxy have 300 settled watchers. Then some of them stand still for 1.5 s in every 1.6, while a few
short-lived clients come and go (60 for the whole pool, for 3 s each). After 20 s the sick caches must have given most of their watchers away.
  two: two caches are sick, as on one bad host, and the clients come every 20 s.
  one: one cache is sick, and they come every 5 s.
CONTROL=1 has no short-lived clients.
"""

import asyncio
import signal
import threading
import time

from trial import BASE, CONTROL, Finding, main, need, until

WATCHERS = 300
WATCH = b"GET /api/v1/pods?watch=true&allowWatchBookmarks=true HTTP/1.1\r\nHost: cache\r\n\r\n"
served, moved = set(), set()


async def watch(nth):
    source, target = await asyncio.open_connection("127.0.0.1", BASE, local_addr=(f"127.1.{nth // 250}.{nth % 250 + 1}", 0))
    target.write(WATCH)
    return source, target


async def follow(nth):
    while True:
        source, target = await watch(nth)
        if b" 200 " in await source.readline():
            served.add(nth)
            while await source.read(1 << 16):
                pass
            moved.add(nth)
        target.close()
        await asyncio.sleep(0.3)


async def visit(nth):
    await asyncio.sleep(nth % 60 / 60)
    _, target = await watch(nth)
    await asyncio.sleep(3)
    target.close()


def stall(cache):
    while cache.is_starved:
        cache.process.send_signal(signal.SIGSTOP)
        time.sleep(1.5)
        cache.process.send_signal(signal.SIGCONT)
        time.sleep(0.1)


def check(cluster, sick, interval):
    cluster.start(caches=3, machines=True, balancer=True, threads=1)
    loop = asyncio.new_event_loop()
    threading.Thread(target=loop.run_forever, daemon=True).start()
    time.sleep(2)
    tasks = [asyncio.run_coroutine_threadsafe(follow(nth), loop) for nth in range(WATCHERS)]
    need(until(lambda: len(served) == WATCHERS, 25), f"only {len(served)} watchers were served")
    time.sleep(10)
    moved.clear()
    for cache in cluster.caches[:sick]:
        cache.is_starved = True
        threading.Thread(target=stall, args=(cache,), daemon=True).start()
    counts = []
    for second in range(45):
        if second % interval == 0 and not CONTROL:
            tasks += [asyncio.run_coroutine_threadsafe(visit(1000 + 60 * second + nth), loop) for nth in range(60)]
        time.sleep(1)
        counts.append(len(moved))
    theirs = WATCHERS * sick // 3
    return [Finding(counts[19] > 0.7 * theirs, f"of about {theirs} watchers, {counts[9::10]} had moved after 10, 20, 30 and 40 s")]


def two(cluster):
    return check(cluster, 2, 20)


def one(cluster):
    return check(cluster, 1, 5)


main(two, one)
