"""In front of etcd, agents resume after an outage of the caches of 8 s at 3,000 writes a second, since etcd has compacted nothing.

The cache is killed, 24,000 writes go by, and it starts again. Each of 50 agents has missed at most a few events, and 25 have missed none.
CONTROL=1 makes it 15,000 writes.
"""

from concurrent.futures import ThreadPoolExecutor

from bulk import calls, field
from etcdrig import *

WRITES, AGENTS = 15_000 if os.environ.get("CONTROL") else 24_000, 50


def check(rig):
    etcd(rig, 1, "--unsafe-no-fsync")
    kv = Kv(ETCDS[0])
    for n in range(AGENTS):
        revision = kv.put(f"/registry/pods/default/p{n}", pod(f"p{n}", f"n{n}"))
    cache = rig.cache(FULL)
    need(len(names(FULL)) == AGENTS, "the cache does not list the pods")
    rig.kill(cache)
    put = lambda name, node: field(1, f"/registry/pods/default/{name}") + field(2, pod(name, node))
    calls(ETCDS[0], "KV/Put", (put(f"o{i % 1000}", "other") for i in range(WRITES)))
    calls(ETCDS[0], "KV/Put", (put(f"p{n}", f"n{n}") for n in range(0, AGENTS, 2)))
    rig.cache(FULL)
    path = f"/api/v1/pods?watch=true&timeoutSeconds=2&resourceVersion={revision}&fieldSelector=spec.nodeName=n"
    with ThreadPoolExecutor(AGENTS) as pool:
        answers = list(pool.map(lambda n: get(FULL, f"{path}{n}"), range(AGENTS)))
    need(all(status == 200 for status, _ in answers), f"a resume failed: {answers[0]}")
    expired = sum(b'"code":410' in body for _, body in answers)
    need(expired or sum(b"MODIFIED" in body for _, body in answers) == AGENTS // 2, "events are missing")
    return [f"{expired} of {AGENTS} resumes got 410 after {WRITES} writes"] * (expired > 0)


main(check)
