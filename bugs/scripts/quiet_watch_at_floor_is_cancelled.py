"""An etcd watch from before a cache's window "gets the compaction error only if its keys may have changed since" (etcd-api.md).

In front of etcd, a client has seen all changes of its key. Two other writes follow, the cache's window ages, and etcd is compacted at its head.
The client resumes, which happens to be at the window's floor. It must be served. CONTROL=1 adds one more write, so that it resumes from further back.
"""

import os
from etcdrig import ETCDS, FULL, SIDE, Kv, etcd, main, metric, names, need, pb, pod, until

KEY, CONTROL = "/registry/locks/holder", os.environ.get("CONTROL") == "1"


def check(rig):
    etcd(rig)
    store = Kv(ETCDS[0])
    store.put("/registry/pods/default/a", pod("a"))
    rig.cache(FULL, "--etcd-listen", f"127.0.0.1:{SIDE}", "--window-age", "1s")
    need(names(FULL), "no list")
    until(lambda: False, 1)  # The cache's own first writes.
    seen = store.put(KEY, "held")
    head = [store.put("/registry/pods/default/a", pod("a")) for _ in range(2 + CONTROL)][-1]
    need(until(lambda: metric(FULL, "tidemark_cache_window_floor") == head - 1, 20), "the window did not age")
    need(store.call("KV/Compact", f1=head), "no compaction")

    client = Kv(SIDE, 10)
    client.open("Watch/Watch")
    client.send(pb(f1=pb(f1=KEY, f3=seen + 1)))
    need(client.receive(), "no watch")
    store.put(KEY, "released")
    answer = client.receive()
    need(answer, "the stream ended")
    return [] if answer.each(11) else [f"the watch of a quiet key from {seen + 1} was cancelled, with compact_revision {answer[5]}"]


main(check)
