"""Right: a watch from just after a confirmed write is served, and "compacted" is only for the past or for a future revision (docs/etcd-api.md).

A lone store is restarted on its own directory. Through a cache, a client puts a key, watches it from the next revision, and puts it again: 30 times
within the cache's prefix, and 30 times outside it. Then four `etcdctl lock` commands take turns there. CONTROL=1 leaves the restart out.
"""

import signal
from concurrent.futures import ThreadPoolExecutor

from etcdrig import FULL, SIDE, Kv, etcdctl, main, need
from plain_settings import CONTROL

ROUNDS = 30


def is_cancelled(key):
    writer, watcher = Kv(SIDE, 10), Kv(SIDE, 10)
    writer.call("KV/Range", f1=key)
    need(watcher.watch(key, writer.put(key, "1") + 1), "the watch was not created")
    writer.put(key, "2")
    need(answer := watcher.receive(), "the stream ended")
    return bool(answer[4])


def check(rig):
    store = rig.store()
    if not CONTROL:
        store.send_signal(signal.SIGTERM)
        store.wait(30)
        rig.store()
    rig.cache(FULL, "--etcd-listen", f"127.0.0.1:{SIDE}")
    faults = []
    for prefix in ("/registry/things/", "/app/"):
        if cancelled := sum(is_cancelled(f"{prefix}{nth}/k") for nth in range(ROUNDS)):
            faults.append(f"{cancelled} of {ROUNDS} watches under {prefix} from just after a confirmed put were cancelled as compacted")
    with ThreadPoolExecutor(4) as pool:
        failed = [it for it in pool.map(lambda _: etcdctl(SIDE, "lock", "job", "sleep", "0.5"), range(4)) if it.returncode]
    if failed:
        faults.append(f"{len(failed)} of 4 `etcdctl lock` failed: {failed[0].stderr.strip()[-100:]}")
    return faults


main(check)
