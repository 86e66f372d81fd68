"""Right: "an open watch with nothing to read never" fails as too old (docs/guarantees.md).

20 agents watch the namespaces at a cache with a window of 2 MiB. 40 times, a client deletes 3 MB of pods from `default` in one call,
which changes no namespace, while another pod keeps changing. No watch may fail. CONTROL=1 has the agents watch services instead.
"""

import contextlib
import threading
import time

from alone import BROKEN, begin
from etcdrig import FULL, STORE, Kv, main, need, pod
from plain_settings import CONTROL

AGENTS = 20


def read(watch, errors):
    with contextlib.suppress(*BROKEN):
        errors.extend(line for line in watch if b'"ERROR"' in line)


def write():
    kv = Kv(STORE)
    with contextlib.suppress(*BROKEN):
        while True:
            kv.call("KV/Put", f1="/registry/pods/default/busy", f2=pod("busy"))
            time.sleep(0.005)


def check(rig):
    rig.store()
    rig.cache(FULL, "--window-bytes", "2MiB")
    kv, errors = Kv(STORE), []
    for job in range(40):
        for n in range(30):
            kv.put(f"/registry/pods/default/job{job}-{n}", pod(f"job{job}-{n}", pad=100_000))
    threading.Thread(target=write, daemon=True).start()
    for _ in range(AGENTS):
        watch = begin(FULL, f"/api/v1/{'services' if CONTROL else 'namespaces'}?watch=true", 90)
        need(watch.status == 200, "a watch was refused")
        threading.Thread(target=read, args=(watch, errors), daemon=True).start()
        time.sleep(0.007)
    for job in range(40):
        deleted = kv.call("KV/DeleteRange", f1=f"/registry/pods/default/job{job}-", f2=f"/registry/pods/default/job{job}.")
        need(deleted[2] == 30, "the pods were not deleted")
        time.sleep(0.07)
    time.sleep(2)
    print(*errors[:1])
    return [f"{len(errors)} of {AGENTS} watches with nothing to read failed as too old"] * bool(errors)


main(check)
