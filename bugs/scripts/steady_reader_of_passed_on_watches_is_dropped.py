"""Right: a client that reads its watch stream steadily is not dropped (limits.md; CHANGELOG.md 0.5.0: "steady slow readers are not dropped").

One stream at a cache has 16 watches of keys outside --prefix, each with five values of 1 MB to catch up on. The client reads
100 KB/s for 54 s without a pause, and then at full speed. CONTROL=1 puts the keys inside the prefix.
"""

import os
import struct
import time

from etcdrig import *

WATCHES, VALUES, RATE, SECONDS = 16, 5, 100_000, 54
PREFIX = "/registry/out/" if os.environ.get("CONTROL") else "/out/"


class Steady(Kv):
    """Keeps HTTP/2's default window for its stream, and renews it as it reads."""

    def __init__(self, port):
        super().__init__(port)
        self.frame(4, 0, 0, struct.pack(">HI", 4, 65535))
        self.slow_until = time.monotonic() + SECONDS

    def pump(self):
        before = len(self.body)
        super().pump()
        if count := len(self.body) - before:
            time.sleep(count / RATE * (time.monotonic() < self.slow_until))
            self.frame(8, 0, self.stream, struct.pack(">I", count))


def check(rig):
    rig.store()
    kv = Kv(STORE)
    start = kv.put("/registry/a", "x")
    rig.cache(FULL, "--etcd-listen", f"127.0.0.1:{SIDE}")
    for i in range(VALUES):
        kv.put(f"{PREFIX}{i}", "x" * 1_000_000)
    client, events = Steady(SIDE), 0
    client.open("Watch/Watch")
    for _ in range(WATCHES):
        client.send(pb(f1=pb(f1=PREFIX, f2=end_of(PREFIX), f3=start)))
    while events < WATCHES * VALUES:
        if not (answer := client.receive()) or answer[4]:
            return [f"the stream of a client that never paused ended after {events} of {WATCHES * VALUES} events"]
        events += len(answer.get(11, []))
    return []


main(check)
