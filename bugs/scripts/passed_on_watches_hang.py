"""A watch stream at a cache's etcd port delivers its events, or ends with an error. It never just stops.

The stream holds one watch on a cached key, and 40 on keys outside --prefix, under which 10 MB are written.
  resume: in front of the store. The 40 watches start before those writes, and the client reads as fast as it can.
  pause:  in front of etcd. 39 are open during the writes, while the client does not read for some seconds. Then it adds the last.
$PATIENCE is how many seconds of silence count as a hang. CONTROL=1 puts the same keys under --prefix.
"""

import os
import sys
import time

from etcdrig import ETCDS, FULL, SIDE, STORE, Kv, end_of, etcd, main, need, pb

WATCHES, WRITES, PATIENCE = 40, 500, float(os.environ.get("PATIENCE", 20))
KEYS = "/registry/app/" if os.environ.get("CONTROL") else "/app/"


class Stream(Kv):
    """Gives up when no message has come for a while, whatever pings do."""

    def receive(self, patience=PATIENCE):
        self.deadline = time.monotonic() + patience
        return super().receive()

    def pump(self):
        self.socket.settimeout(max(0.01, self.deadline - time.monotonic()))
        super().pump()


def trouble(case, upstream, port):
    kv, stream = Kv(upstream), Stream(port)
    stream.watch("/registry/cached/")
    request = pb(f1=pb(f1=KEYS, f2=end_of(KEYS), f3=kv.put("/elsewhere", "") + 1))
    create = lambda count: stream.frame(0, 0, stream.stream, (b"\0" + len(request).to_bytes(4, "big") + request) * count)
    created = events = 0
    while case == "pause" and created < WATCHES - 1:
        create(1)
        created += stream.receive()[3]
    for n in range(WRITES):
        kv.put(f"{KEYS}k{n % 50}", os.urandom(10_000).hex())
    time.sleep(1)
    create(WATCHES - created)
    try:
        while events < WATCHES * WRITES:
            if (answer := stream.receive()) is None or answer[4]:
                print(f"{case}: the stream at {port} ended after {events} events")
                return None
            created, events = created + answer[3], events + len(answer.get(11, []))
    except TimeoutError:
        kv.put("/registry/cached/a", "2")
        try:
            stream.receive(5)
        except TimeoutError:
            return (
                f"{case}: after {created} of {WATCHES} watches and {events} of {WATCHES * WRITES} events the stream is silent for "
                f"{PATIENCE:.0f} s with no error, and a new write to a cached key does not come either"
            )
    return None


def check(rig):
    faults = []
    for case in sys.argv[1:] or ("resume", "pause"):
        etcd(rig) if case == "pause" else rig.store()
        upstream = ETCDS[0] if case == "pause" else STORE
        Kv(upstream).put("/registry/cached/a", "1")
        rig.cache(FULL, "--etcd-listen", f"127.0.0.1:{SIDE}")
        need(not trouble(case, upstream, upstream), "the upstream does not serve these watches either")
        faults += filter(None, [trouble(case, upstream, SIDE)])
        rig.kill(*rig.processes)
    return faults


main(check)
