"""Right: only streams with `hasleader` fail while a member has no leader (docs/etcd-api.md). Other open watches go on, as in etcd.

A client watches a key at a member. The two others are paused for 7 s, and meanwhile the client adds a second watch to its stream,
as etcd's libraries do. Afterwards the first watch must get a put. CONTROL=1 adds no second watch. ON_ETCD=1 puts etcd in the store's place.
"""

import os
import signal
import time

from etcdrig import Kv, etcd, main, need, pb, until


def check(rig):
    _, *others = etcd(rig, 3) if os.environ.get("ON_ETCD") == "1" else rig.three_stores()
    port = rig.stores[0]
    watcher = Kv(port, 20)
    need(watcher.watch("quiet"), "the first watch was not created")
    for member in others:
        member.send_signal(signal.SIGSTOP)
    time.sleep(0.3)
    if os.environ.get("CONTROL") != "1":
        watcher.send(pb(f1=pb(f1="other")))
    time.sleep(7)
    for member in others:
        member.send_signal(signal.SIGCONT)
    need(until(lambda: Kv(port).call("KV/Put", f1="quiet", f2="v"), 30), "the store did not recover")
    while (answer := watcher.receive()) is not None:
        if answer.each(11):
            return []
    return ["a new watch at a member without a leader ended its stream, and the watch that was open on it"]


main(check)
