"""Right: a serializable read needs no proof of freshness (docs/guarantees.md), so a ready cache on Tidemark's store answers it from memory.

A cache with TLS is ready, and nobody has called its etcd port yet. The store dies. A reader's serializable get must be answered, as an
administrator's is. With CONTROL=1 the reader has made one call before.
"""

import time

from alone import FULL, STORE, main, need, pod
from callers import CONTROL, Callers
from etcdrig import SIDE

KEY = "/registry/pods/default/a"


def check(rig):
    callers = Callers(rig, "--reader", "app")
    store = callers.store()
    need(callers.etcdctl("admin", STORE, "put", KEY, pod("a"))[0], "the store takes no put")
    callers.cache(FULL, "--etcd-listen", f"127.0.0.1:{SIDE}")
    read = lambda name: callers.etcdctl(name, SIDE, "get", KEY, "--consistency=s", seconds=5)
    need(not CONTROL or read("app")[0], "the reader cannot read")
    time.sleep(2)
    rig.kill(store)
    answered, said = read("app")
    need(read("admin")[0], "the cache answers nobody")
    return [] if answered else [f"a reader's serializable get fails, while an administrator's is answered: {said}"]


main(check)
