"""Right: "A watch from revision R delivers every later change in revision order", or fails with "too old" (README.md).

A cache is restarted with the --upstream of another etcd. It says that its witness is of another etcd, but serves lists, and a client takes one.
The operator corrects the flag. The client resumes from its list, and must get an error or end up with what etcd holds.
CONTROL=1 runs `accept-restore` at the other etcd before the client lists, so that the cache writes its witness again.
"""

import time

from etcdrig import ETCDS, FULL, Kv, etcd, healthy, main, metric, names, need, pod, spawn_etcd, until, url
from plain_settings import CONTROL, listed, resumed

RIGHT, WRONG = ETCDS[:2]


def check(rig):
    refuses = lambda: metric(FULL, "tidemark_cache_revisions_refused")
    put = lambda port, name: Kv(port).put(f"/registry/pods/d/{name}", pod(name))

    def restart(cache, port):
        rig.kill(cache)
        rig.stores = [port]
        return rig.cache(FULL)

    etcd(rig)
    spawn_etcd(rig, WRONG, [WRONG])
    healthy(WRONG)
    put(RIGHT, "first")
    cache = rig.cache(FULL)
    for _ in range(20):
        put(WRONG, "foreign")
    for _ in range(40):
        put(RIGHT, "second")
    time.sleep(2)

    cache = restart(cache, WRONG)
    time.sleep(2)
    if CONTROL:
        rig.run("accept-restore", "--etcd-servers", url(WRONG))
        time.sleep(3)
    held = until(lambda: listed(FULL), 20)
    need(held, "the cache does not list")
    print(f"refuses revisions: {refuses()}; the client has listed {held}")
    time.sleep(1)

    restart(cache, RIGHT)
    time.sleep(2)
    holds, truth = resumed(FULL, held), names(FULL)
    return [f"after a resume with no error the client holds {holds}, and etcd has {truth}"] * (holds not in (None, truth))


main(check)
