"""A cache whose prefix is still empty serves empty lists, as long as no objects lie elsewhere.

The store holds 20,000 keys of another program, none of them an object, and takes 200 writes a second to one of them.
A cache with default flags gets 50 lists a second. They must be served within 0.5 s.
CONTROL=1 first writes one pod.
"""

import threading

import bulk
from etcdrig import Kv
from alone import *


def check(rig):
    rig.store()
    bulk.fill(STORE, ((f"/apps/a{i // 10}/k{i}", "v") for i in range(20000)))
    if os.environ.get("CONTROL"):
        rig.put("/registry/pods/default/a", pod("a"))
    rig.cache(FULL)
    done, seen = threading.Event(), []

    def write():
        kv = Kv(STORE)
        while not done.wait(0.005):
            kv.put("/apps/counter", "1")

    def read():
        began = time.monotonic()
        status, _ = get(FULL, "/api/v1/pods")
        seen.append((time.monotonic() - began, status))

    threads = [threading.Thread(target=write)]
    threads[0].start()
    for _ in range(600):
        threads.append(threading.Thread(target=read))
        threads[-1].start()
        time.sleep(0.02)
    readiness = get(FULL, "/readyz")[0]
    done.set()
    [it.join() for it in threads]
    refused, slow = sum(status != 200 for _, status in seen), sum(took > 0.5 for took, _ in seen)
    found = (
        f"of {len(seen)} lists {refused} were refused and {slow} were slow, the slowest at {max(seen)[0]:.1f} s; /readyz gave {readiness}"
    )
    print(found)
    return [found] * (refused + slow > len(seen) / 10)


main(check)
