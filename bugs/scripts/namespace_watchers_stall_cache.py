"""Right: watchers that have nothing to read do not keep a cache from serving its other clients.

4,000 agents watch the namespaces of a cache with four cores. A client deletes 200,000 pods in one call, which changes no namespace.
Consistent gets of one config map must be answered within 3 s afterwards. CONTROL=1 has the agents watch services instead.
"""

import os
import resource
import time
from pathlib import Path

from alone import begin
from etcdrig import FULL, STORE, Kv, get, main, need, pod
from plain_settings import CONTROL

AGENTS, PODS = 4000, 200_000
PATH = "/api/v1/namespaces/default/configmaps/one"


def check(rig):
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    rig.store()
    kv = Kv(STORE)
    kv.put("/registry/configmaps/default/one", '{"metadata":{"name":"one"}}')
    kv.put_all([(f"/registry/pods/default/p{n}", pod(f"p{n}")) for n in range(PODS)])
    cores = os.sched_getaffinity(0)
    os.sched_setaffinity(0, sorted(cores)[-4:])
    cache = rig.cache(FULL)
    os.sched_setaffinity(0, cores)
    kind = "services" if CONTROL else "namespaces"
    watches = [begin(FULL, f"/api/v1/{kind}?watch=true") for _ in range(AGENTS)]
    need(all(it.status == 200 for it in watches), "a watch was refused")
    cpu = lambda: sum(map(int, Path(f"/proc/{cache.pid}/stat").read_text().split()[13:15])) / 100
    before = cpu()
    need(kv.call("KV/DeleteRange", f1="/registry/pods/", f2="/registry/pods0")[2] == PODS, "the pods were not deleted")
    answers, end = [], time.monotonic() + 5
    while (began := time.monotonic()) < end:
        answers.append((get(FULL, PATH, 60)[0], time.monotonic() - began))
        time.sleep(0.02)
    slowest, failed = max(took for _, took in answers), sum(status != 200 for status, _ in answers)
    summary = f"the slowest get took {slowest:.1f} s, {failed} failed, and the cache used {cpu() - before:.0f} s of processor time"
    print(summary)
    return [summary] * (slowest > 3 or failed > 0)


main(check)
