"""Right: a client that reads all that it is sent gets its watch's events, whatever else it asks for on the connection.

One HTTP/2 connection, which is read at 20 MB a second, has a watch and 2,000 workers that get a pod of 50 KB in a loop. A small pod is
written, and its event must come within 25 s, which is five times what a get takes. CONTROL=1 has 1,000 workers.
"""

import h2lite
from alone import *

WORKERS, BYTES_PER_SECOND = 1000 if os.environ.get("CONTROL") == "1" else 2000, 20e6
LARGE = "/api/v1/namespaces/a/pods/large"


class Looping(h2lite.Client):
    gets, owed_seconds = 0, 0.0

    def take(self, kind, flags, number, payload):
        super().take(kind, flags, number, payload)
        self.owed_seconds += len(payload) / BYTES_PER_SECOND
        if self.owed_seconds > 0.01:
            time.sleep(self.owed_seconds)
            self.owed_seconds = 0
        if kind == h2lite.DATA and flags & h2lite.END and number != 1:
            self.gets += len(self.streams[number].body) > 50_000
            self.streams[number].body = bytearray()
            self.open(LARGE)


def check(rig):
    rig.store()
    start = rig.put("/registry/pods/a/large", pod("large", pad=50_000))
    rig.cache(FULL)
    client = Looping(FULL)
    watch = client.open(f"/api/v1/namespaces/b/pods?watch=1&resourceVersion={start}")
    need(until(lambda: watch.answered, 10), "the watch did not begin")
    with client.lock:
        for _ in range(WORKERS):
            client.open(LARGE)
    time.sleep(5)
    rig.put("/registry/pods/b/small", pod("small"))
    began, before = time.monotonic(), client.gets
    has_come = until(lambda: b"ADDED" in watch.body, 25)
    need(client.gets and not watch.ending, f"the gets failed, or the watch {watch.ending}")
    seen = f"the event had {'' if has_come else 'not '}come after {time.monotonic() - began:.1f} s and {client.gets - before} gets"
    print(seen)
    return [seen] * (not has_come)


main(check)
