"""Right: a cache that finds its member silent follows another (docs/guarantees.md), so a new forwarded watch goes to a member that answers.

A stream at a cache watches keys under its prefix. It also watches a key outside, and cancels that. The follower that served it is paused, and the
cache moves to another. The stream then watches that key again. It must get that watch, and a change under the prefix, within 3 s.
CONTROL=1 leaves the first forwarded watch out.
"""

import os
import signal
import time

from etcdrig import FULL, SIDE, Kv, main, need, pb, url
from member_relay import Relay

OUTSIDE = pb(f1=pb(f1="/config/flag"))


def check(rig):
    members, links = rig.three_stores(), [Relay(port + 50, port) for port in rig.stores]
    rig.spawn(FULL, "cache", "--upstream", url(*(port + 50 for port in rig.stores)), "--etcd-listen", f"127.0.0.1:{SIDE}")
    rig.ready(FULL)
    kv, stream = Kv(SIDE), Kv(SIDE)
    for _ in range(300):
        kv.put("/elsewhere", "1")
    used = max(range(3), key=lambda it: links[it].brought)
    successor = Kv(rig.stores[used - 1]).call("Maintenance/Status")[1, 2]
    Kv(rig.stores[used]).call("Maintenance/MoveLeader", f1=successor)  # A follower refuses this.
    stream.watch("/registry/flags/")
    if os.environ.get("CONTROL") != "1":
        stream.send(OUTSIDE)
        stream.send(pb(f2=pb(f1=stream.receive()[2])))
        need(stream.receive()[4], "the watch was not cancelled")
    members[used].send_signal(signal.SIGSTOP)
    time.sleep(2)
    Kv(SIDE, 2).put("/elsewhere", "2")
    began = time.monotonic()
    stream.send(OUTSIDE)
    time.sleep(0.2)
    kv.put("/registry/flags/a", "1")
    answers, took = [stream.receive(), stream.receive()], time.monotonic() - began
    if all(answers) and took < 3:
        return []
    return [
        f"after the cache had left a paused follower, a new forwarded watch stopped all events of its stream for {took:.1f} s"
        + ", and then ended it" * (not all(answers))
    ]


main(check)
