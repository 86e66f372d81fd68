"""A cache whose kube-apiserver is down uses no more memory than its data and its window, while others go on writing.

The cache has the kube-apiserver of its own node, as with the shipped tidemark.conf. That one is killed, and one config map
of 200 KB is rewritten 1,500 times through another. `--window-bytes` is 16 MiB. CONTROL=1 kills nothing.
"""

import base64
import os
import time

from rig import BASE, CACHE, DEFAULT, ask, main, need, until

MAPS, WRITES, SIZE, OTHER_API = f"{DEFAULT}/configmaps", 1500, 200_000, BASE + 10
ONLY_METADATA = [("Accept", "application/json;as=PartialObjectMetadata;g=meta.k8s.io;v=v1")]


def megabytes(process):
    with open(f"/proc/{process.pid}/status") as status:
        return next(int(line.split()[1]) for line in status if line.startswith("VmRSS")) // 1024


def cpu_seconds(process):
    with open(f"/proc/{process.pid}/stat") as stat:
        return sum(map(int, stat.read().rpartition(")")[2].split()[11:13])) / os.sysconf("SC_CLK_TCK")


def cache_without_apiserver_hoards_events(rig):
    rig.cache_flags = ("--window-bytes", "16MiB")
    rig.start()
    rig.wait_ready("api2", rig.spawn("api2", *rig.api_argv(OTHER_API)), lambda: rig.call(OTHER_API, "/readyz"))
    rig.write(MAPS, {"metadata": {"name": "a"}})
    need(until(lambda: "Tidemark-Revision" in rig.call(CACHE, MAPS).headers, 20), "config maps do not come from memory")
    if os.environ.get("CONTROL") != "1":
        rig.kill(rig.api)
    conn, sizes = rig.connect(OTHER_API), [megabytes(rig.cache)]
    for number in range(1, WRITES + 1):
        answer = ask(conn, f"{MAPS}/a", "PATCH", {"data": {"x": base64.b64encode(os.urandom(SIZE * 3 // 4)).decode()}}, ONLY_METADATA)
        need(answer.status == 200, f"a write gave {answer.status}")
        if number % (WRITES // 3) == 0:
            sizes.append(megabytes(rig.cache))
    before = cpu_seconds(rig.cache)
    time.sleep(10)
    sizes.append(megabytes(rig.cache))
    print(f"  the cache's memory after each {WRITES // 3 * SIZE // 10**6} MB of writes, and 10 s later: {sizes} MB")
    print(f"  with no client and no writes it then used {(cpu_seconds(rig.cache) - before) / 10:.2f} cores")
    return [f"the cache grew from {sizes[0]} to {sizes[-1]} MB on 200 KB of live data"] if sizes[-1] - sizes[1] > 80 else []


main(cache_without_apiserver_hoards_events)
