"""Right: a program that worked with 0.6.0 keeps working.

One client starts 2,000 puts of 60,000 bytes on one connection to an idle store. Like gRPC's Go library, it gives each stream a frame in
turn, keeps to flow control and acknowledges pings. Every put must succeed. CONTROL=1 runs the store of $RELEASED_0_6.
"""

import os

from alone import STORE, main, need, until
from etcdrig import pb
from h2lite import Client

CONTROL = os.environ.get("CONTROL") == "1"
PUTS, FRAME, BYTES = 2000, 16384, int(os.environ.get("BYTES", "60000"))


def check(rig):
    if CONTROL:
        os.environ["RELEASED"] = os.environ["RELEASED_0_6"]
    rig.spawn(STORE, "store", "--data-dir", "store", is_released=CONTROL)
    rig.ready(STORE)
    put = pb(f1="key", f2="x" * BYTES)
    body, client = b"\0" + len(put).to_bytes(4, "big") + put, Client(STORE)

    def send(count):
        streams = [
            client.open("/etcdserverpb.KV/Put", "POST", body[:FRAME], {"content-type": "application/grpc"}, ends=False)
            for _ in range(count)
        ]
        need(until(lambda: not client.uploads, 15), "the store did not take the first frames")
        with client.lock:
            client.uploads.update({it: (memoryview(body)[FRAME:], True) for it in streams if not it.ending})
        need(until(lambda: all(it.ending for it in streams), 60), "some puts got no answer")
        return sum(not it.body for it in streams)

    need(not send(1), "a single put failed")
    refused = send(PUTS)
    return [f"an idle store refused {refused} of {PUTS} puts that one client began together"] * bool(refused)


main(check)
