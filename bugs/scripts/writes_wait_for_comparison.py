"""Right: a write that waits at a cache is refused within about 10 s, ends with its call, and reaches no older disk.

The only member has 4 MB, and the cache reaches it over a link of 0.25 MB a second. It is restarted on its own disk, and then on an older one.
No write that failed or was given up may be applied later, and every acknowledged one must be there once the member has its own disk again.
"""

import contextlib

from alone import *
from etcdrig import SIDE, Kv
from thin_link import thin_link

LINK = BASE + 12


def check(rig):
    store = rig.store()
    Kv(STORE).put_all([(f"/registry/pods/a/p{i}", pod(f"p{i}", "n1", 5000)) for i in range(800)])
    rig.kill(store), shutil.copytree(rig.dir / "store", rig.dir / "old")
    store = rig.store()
    Kv(STORE).put("/registry/pods/a/z", pod("z"))
    thin_link(LINK, STORE, 2.5e5)
    rig.stores = [LINK]
    cache = rig.cache(FULL, "--etcd-listen", f"127.0.0.1:{SIDE}")
    acknowledged, waits = {}, []

    def write(patience=30):
        key, began, kv = f"/w/{len(acknowledged)}", time.monotonic(), Kv(SIDE, patience)
        acknowledged[key] = False
        with contextlib.suppress(TimeoutError), kv.socket:
            acknowledged[key] = bool(kv.call("KV/Put", f1=key))
        waits.append(time.monotonic() - began)
        return acknowledged[key]

    def restart(store, *renames, writes=0):
        cache.send_signal(signal.SIGSTOP), rig.kill(store)
        [(rig.dir / source).rename(rig.dir / target) for source, target in renames]
        store = rig.store()
        # The member's own clients take it past the cache's revision.
        [Kv(STORE).put("/other", "") for _ in range(writes)]
        cache.send_signal(signal.SIGCONT)
        return store

    held = lambda: {it[1].decode() for it in Kv(STORE).call("KV/Range", f1="/w/", f2="/w0").each(2)}
    store = restart(store)
    write(patience=2)
    need(until(write, 90, 1), "no write is taken after the restart")
    print(f"the first writes waited {[round(it, 1) for it in waits[:3]]} s")
    late = held() - {key for key, was in acknowledged.items() if was}
    store = restart(store, ("store", "own"), ("old", "store"), writes=100)
    write(), write()
    restart(store, ("store", "old"), ("own", "store"))
    lost = {key for key, was in acknowledged.items() if was} - held()
    faults = {
        f"a write waited {max(waits):.0f} s": max(waits) > 15,
        f"{sorted(late)} failed, and were applied later": late,
        f"{sorted(lost)} were acknowledged, and are lost": lost,
    }
    return [fault for fault, shows in faults.items() if shows]


main(check)
