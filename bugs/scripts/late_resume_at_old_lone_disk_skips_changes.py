"""Right: an etcd watch that resumes from a revision of a lost history gets every change that its client lacks, or is cancelled.

A lone store starts from an older copy of its directory, and 30 keys are written. Only then does a client resume that has seen 20 writes of the
lost history. The store may refuse to start. CONTROL=1 starts it from its own directory.
"""

import shutil

from etcdrig import STORE, Kv, get, main
from plain_settings import CONTROL, starts


def check(rig):
    store = rig.store()
    Kv(STORE).put("/w/first", "v")
    rig.kill(store)
    shutil.copytree(rig.dir / "store", rig.dir / "copy")
    store = rig.store()
    seen = max(Kv(STORE).put("/w/lost", "v") for _ in range(20))
    rig.kill(store)
    if not starts(rig.spawn(STORE, "store", "--data-dir", "store" if CONTROL else "copy"), lambda: get(STORE, "/readyz", 2)[0] == 200):
        return []
    watcher, got = Kv(STORE, 10), set()
    keys = [f"/w/new-{number}".encode() for number in range(30)]
    [Kv(STORE).put(key, "v") for key in keys]
    answer = watcher.watch("/w/", seen + 1)
    while keys[-1] not in got:
        if not answer or answer[4]:
            return []
        got |= {event[2, 1] for event in answer.each(11)}
        answer = keys[-1] in got or watcher.receive()
    return [f"the watch was not cancelled, and skipped {len(set(keys) - got)} of 30 writes that its client lacks"] * bool(set(keys) - got)


main(check)
