"""Right: once its clients have left, a cache gives back the memory that they made it take.

64 clients read a dozen large pods in several forms for 15 s, and some leave in the middle of an answer. 90 s later, the cache
may hold 128 MiB more than it began with, most of which is for the blocks that it shares among answers. CONTROL=1 leaves the clients out.
"""

import contextlib
import http.client
import os
import random
import threading
import time

from alone import BROKEN, FULL, main, need, pod, resident_mib, until

PODS = "/api/v1/namespaces/big/pods"
PATHS = [PODS, f"{PODS}?pretty=1", f"{PODS}?watch=true&timeoutSeconds=1", "/metrics", "/tidemark/top?seconds=300"]
PATHS += [f"{PODS}/p{number}" for number in range(12)]
ALLOWED_MIB = 128


def read(end, served):
    while time.monotonic() < end:
        headers = {
            "Accept": random.choice(["*/*", "application/json;as=Table;g=meta.k8s.io;v=v1"]),
            "Accept-Encoding": random.choice(["gzip", "identity"]),
        }
        with contextlib.suppress(*BROKEN), contextlib.closing(http.client.HTTPConnection("127.0.0.1", FULL, timeout=10)) as conn:
            conn.request("GET", random.choice(PATHS), headers=headers)
            answer = conn.getresponse()
            answer.read(random.choice([100, 3_000_000]))
            served.append(answer.status)


def check(rig):
    rig.store()
    for number in range(12):
        rig.put(f"/registry/pods/big/p{number}", pod(f"p{number}", pad=70_000 + 35_000 * number))
    cache = rig.cache(FULL, "--gzip", "always")
    before, end, served = resident_mib(cache), time.monotonic() + 15, []
    clients = [threading.Thread(target=read, args=(end, served)) for _ in range(0 if os.environ.get("CONTROL") else 64)]
    for client in clients:
        client.start()
    for client in clients:
        client.join()
    need(served.count(200) >= 10 * len(clients), "too few reads were served")
    peak = resident_mib(cache)
    until(lambda: resident_mib(cache) <= before + ALLOWED_MIB, 90)
    after = resident_mib(cache)
    print(f"  {before} MiB at first, {peak} after {len(served)} reads, and {after} in the end")
    return [f"an idle cache that began with {before} MiB still holds {after}"] * (after > before + ALLOWED_MIB)


main(check)
