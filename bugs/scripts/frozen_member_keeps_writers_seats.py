"""Right: a cache that finds its member silent follows another (docs/guarantees.md), so new writes succeed while one follower is paused.

One client sends 3,000 updates a second through a cache, each a Txn that could return a value, as Kubernetes' do. The follower that the cache
uses is paused. Writes that were sent to it may wait. From 2 s later, when a plain put succeeds at once, a new update must take under 2 s.
CONTROL=1 sends plain puts at that rate instead.
"""

import os
import signal
import threading
import time

import h2lite
from etcdrig import FULL, SIDE, Kv, main, need, pb, until, url
from member_relay import Relay

GRPC = {"content-type": "application/grpc", "te": "trailers"}
PUT, GET = pb(f2=pb(f1="/registry/counter", f2="1")), pb(f1=pb(f1="/registry/counter"))


def check(rig):
    members = dict(zip(range(3), rig.three_stores()))
    links = [Relay(port + 50, port) for port in rig.stores]
    rig.spawn(FULL, "cache", "--upstream", url(*(port + 50 for port in rig.stores)), "--etcd-listen", f"127.0.0.1:{SIDE}")
    rig.ready(FULL)
    kv, client = Kv(SIDE), h2lite.Client(SIDE)
    for _ in range(300):
        kv.put("/elsewhere", "1")
    used = max(members, key=lambda it: links[it].brought)
    successor = Kv(rig.stores[used - 1]).call("Maintenance/Status")[1, 2]
    Kv(rig.stores[used]).call("Maintenance/MoveLeader", f1=successor)  # A follower refuses this.
    request = pb(f2=PUT) if os.environ.get("CONTROL") == "1" else pb(f2=PUT, f3=GET)

    def send(message: bytes) -> h2lite.Stream:
        return client.open("/etcdserverpb.KV/Txn", "POST", len(message).to_bytes(5, "big") + message, GRPC)

    def write() -> None:
        while True:
            with client.lock:
                for _ in range(30):
                    send(request)
            time.sleep(0.01)

    def seconds_for(**fields: bytes) -> float:
        began = time.monotonic()
        stream = send(pb(**fields))
        while not (until(lambda it=stream: it.ending, 30, 0.01) and stream.body) and time.monotonic() < began + 30:
            stream = send(pb(**fields))
        return time.monotonic() - began

    threading.Thread(target=write, daemon=True).start()
    time.sleep(2)
    need(seconds_for(f2=PUT, f3=GET) < 1, "updates are slow before the fault")
    members[used].send_signal(signal.SIGSTOP)
    time.sleep(2)
    need((put := seconds_for(f2=PUT)) < 1, "the cache has not left the paused member")
    update = seconds_for(f2=PUT, f3=GET)
    return [f"2 s after a follower was paused, a put took {put:.2f} s and a new update {update:.1f} s"] if update > 2 else []


main(check)
