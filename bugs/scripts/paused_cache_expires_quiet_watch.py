"""Right: an open watch with nothing to read never becomes too old (docs/guarantees.md).

Clients watch pods with a selector that matches nothing, and read whatever comes. Another pod is written until an edge is paused
for longer than its --window-age. FULL=1 makes it a full cache. CONTROL=1 makes the window longer than the pause.
"""

import selectors

from alone import *
from etcdrig import Kv

# A crowd takes its turn at new events only every few milliseconds, and the pause has to fall in between.
WATCHERS = 900
WATCH = "/api/v1/pods?watch=true&allowWatchBookmarks=true&timeoutSeconds=120&labelSelector=app+in+(x,y)&resourceVersion="


def check(rig):
    rig.store()
    age = "60s" if os.environ.get("CONTROL") == "1" else "1s"
    cache = rig.cache(FULL, "--window-age", age, *["--edge"] * (os.environ.get("FULL") != "1"))
    kv, watches = Kv(STORE), selectors.DefaultSelector()
    start = kv.put("/registry/pods/n/other", pod("other"))
    for _ in range(WATCHERS):
        watch = socket.create_connection(("127.0.0.1", FULL))
        watch.sendall(f"GET {WATCH}{start} HTTP/1.1\r\nHost: cache\r\n\r\n".encode())
        watches.register(watch, selectors.EVENT_READ)

    def write_and_read(seconds):
        end, pieces = time.monotonic() + seconds, []
        while time.monotonic() < end:
            kv.put("/registry/pods/n/other", pod("other"))
            pieces += [it.fileobj.recv(1 << 16) for it, _ in watches.select(0.002)]
        return pieces

    count_expired = lambda pieces: sum(b'"code":410' in it for it in pieces)
    pieces = write_and_read(3)
    need(sum(it.startswith(b"HTTP/1.1 200") for it in pieces) == WATCHERS and not count_expired(pieces), "not all watches are open")
    for pause in range(1, 16):
        cache.send_signal(signal.SIGSTOP), time.sleep(1.2), cache.send_signal(signal.SIGCONT)
        if expired := count_expired(write_and_read(0.6)):
            return [f"after pause {pause}, {expired} of {WATCHERS} open watches with nothing to read were told 'too old'"]
    return []


main(check)
