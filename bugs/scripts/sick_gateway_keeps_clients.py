"""In front of kube-apiserver too, a cache that lacks processor time sends its watchers to another, where they resume.

Two caches have 16 watchers each. One then runs for only 50 ms in every 600. CONTROL=1 kills it instead.
"""

import http.client
import json
import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

from rig import CACHE, DEFAULT, SPARE, main, need, until

MAPS, WATCHERS = f"{DEFAULT}/configmaps", 16


def sick_gateway_keeps_clients(rig):
    def watch(port, revision):
        conn = rig.connect(port, timeout=60)
        conn.request("GET", f"{MAPS}?watch=true&allowWatchBookmarks=true&resourceVersion={revision}")
        return conn.getresponse()

    def move(answer, revision):
        with suppress(OSError, http.client.HTTPException):
            for line in answer:
                revision = json.loads(line)["object"]["metadata"]["resourceVersion"]
        return watch(SPARE, revision)

    rig.start()
    argv = [str(word).replace(f":{CACHE}", f":{SPARE}") for word in rig.cache.args]
    rig.wait_ready("other", rig.spawn("other", *argv), lambda: rig.call(SPARE, "/readyz"))
    first = rig.write(MAPS, {"metadata": {"name": "a"}})["metadata"]["resourceVersion"]
    is_cached = until(lambda: all("Tidemark-Revision" in rig.call(port, MAPS).headers for port in (CACHE, SPARE)), 20)
    need(is_cached, "config maps do not come from memory")
    staying, pool = [watch(SPARE, first) for _ in range(WATCHERS)], ThreadPoolExecutor(WATCHERS)
    moves = [pool.submit(move, watch(CACHE, first), first) for _ in range(WATCHERS)]
    began = time.monotonic()
    while not all(it.done() for it in moves) and time.monotonic() - began < 25:
        rig.cache.send_signal(signal.SIGKILL if os.environ.get("CONTROL") == "1" else signal.SIGSTOP)
        time.sleep(0.55)
        rig.cache.send_signal(signal.SIGCONT)
        time.sleep(0.05)
    moved = [it.result() for it in moves if it.done()]
    print(f"  {len(moved)} of {WATCHERS} watchers had moved after {time.monotonic() - began:.0f} s")
    rig.write(MAPS, {"metadata": {"name": "b"}})
    news = {next(it["type"] for it in map(json.loads, answer) if it["type"] != "BOOKMARK") for answer in moved + staying}
    return ["the sick cache kept watchers"] * (len(moved) < WATCHERS) + [f"the next events were {news}"] * (news != {"ADDED"})


main(sick_gateway_keeps_clients)
