"""A cache that has had no proof for 10 s ends its watches, so that they resume elsewhere. That holds if it gets little processor time, too.

The cache's store is frozen, so it can prove nothing, and the cache runs for only 50 ms in every 600. Its watcher should be sent away within
25 s. CONTROL=1 lets the cache run all the time.
"""

import threading

from alone import *


def check(rig):
    store = rig.store()
    revision = rig.put("/registry/pods/default/a", pod("a"))
    cache = rig.cache(FULL)
    answer = begin(FULL, f"/api/v1/pods?watch=true&allowWatchBookmarks=true&resourceVersion={revision}", 200)
    need(answer.status == 200, f"the watch got {answer.status}")
    reader = threading.Thread(target=answer.fp.read, daemon=True)
    reader.start()
    store.send_signal(signal.SIGSTOP)
    began = time.monotonic()
    while reader.is_alive() and time.monotonic() - began < 60:
        if not os.environ.get("CONTROL"):
            cache.send_signal(signal.SIGSTOP)
        time.sleep(0.55)
        cache.send_signal(signal.SIGCONT)
        time.sleep(0.05)
    kept = time.monotonic() - began
    print(f"  the watch {'was still open' if reader.is_alive() else 'ended'} after {kept:.0f} s")
    return [f"a cache with no proof kept its watcher for {kept:.0f} s"] * (kept > 25)


main(check)
