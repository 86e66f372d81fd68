"""Right: a cache needs twice the live data, the window and 64 KB for each connection (docs/deployment.md).

200 agents each watch one namespace that never changes. Jobs come and go in other namespaces, 10,000 in all, of which 100 exist at a time.
The cache may grow by 150 MiB. CONTROL=1 keeps a config map in each of those namespaces, so that they do not come and go with the jobs.
"""

import time

from alone import begin, resident_mib
from etcdrig import FULL, STORE, Kv, get, main, metric, need, pod
from plain_settings import CONTROL

AGENTS, ROUNDS, SPACES = 200, 100, [f"job-{n}" for n in range(100)]


def check(rig):
    rig.store()
    cache, kv = rig.cache(FULL), Kv(STORE)
    if CONTROL:
        kv.put_all([(f"/registry/configmaps/{it}/c", "{}") for it in SPACES])
    watches = [begin(FULL, "/api/v1/namespaces?watch=true&fieldSelector=metadata.name=default") for _ in range(AGENTS)]
    need(all(it.status == 200 and b"ADDED" in it.readline() for it in watches), "a watch was refused")
    before = resident_mib(cache)
    for _ in range(ROUNDS):
        kv.put_all([(f"/registry/pods/{it}/p", pod("p")) for it in SPACES])
        kv.call("KV/DeleteRange", f1="/registry/pods/", f2="/registry/pods0")
        get(FULL, "/api/v1/pods")
        time.sleep(0.15)
    time.sleep(10)
    grown, window = resident_mib(cache) - before, metric(FULL, "tidemark_cache_window_bytes") / 2**20
    summary = f"the cache grew by {grown} MiB for {AGENTS} watchers with nothing to read, and its window has {window:.0f} MiB"
    print(summary)
    return [summary] * (grown > 150)


main(check)
