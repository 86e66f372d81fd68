"""A response that is left unread for 45 s has its stream reset, and its memory is free again.

256 connections to a member each ask for a value of 1 MiB, and leave the answers unread. They answer pings. Within
65 s those streams must be reset, and another client's Txn that puts a key and reads that value, must have its answer.
CONTROL=1 uses a value of 2.5 MiB and asks 8 times on each connection, so that the answers are those of large reads.
With the argument `few`, four connections each ask 63 times.
"""

import sys

from bulk import *

# The last of the memory for responses goes only to clients that hold none of it, and each connection is a client.
CONTROL, FEW = os.environ.get("CONTROL"), "few" in sys.argv
SIZE, CONNECTIONS, EACH = (5 << 19, 4, 8) if CONTROL else (1 << 20, 4, 63) if FEW else (1 << 20, 256, 1)


def check(rig):
    rig.store()
    calls(STORE, "KV/Put", [field(1, "big") + field(2, os.urandom(SIZE))])
    other = h2lite.Client(STORE)
    h2lite.STREAM_WINDOW = 65535
    unread = []
    for client in [h2lite.Client(STORE) for _ in range(CONNECTIONS)]:
        for _ in range(EACH):
            unread.append(client.open("/etcdserverpb.KV/Range", "POST", framed(field(1, "big")), GRPC, is_read=False))
    need(until(lambda: sum(not it.body for it in unread) <= 2 * FEW, 10), "the answers did not begin")
    get_big = field(2, field(1, field(1, "big")))
    began, write = time.monotonic(), call(other, "KV/Txn", field(2, field(2, field(1, "small") + field(2, "v"))) + get_big * 4)
    need(not until(lambda: write.ending, 2) or CONTROL or FEW, "the unread answers left memory for the write's answer")
    until(lambda: write.ending and all(it.ending for it in unread), began + 65 - time.monotonic())
    left = sum(not it.ending for it in unread)
    applied = "v" in rig.client("get", "small")
    print(
        f"after {time.monotonic() - began:.0f} s: {left} of {len(unread)} unread answers are open; the write is applied: {applied}; its call: {write.ending}"
    )
    return [f"{left} unread answers were not reset"] * bool(left) + ["another client's applied write got no answer"] * (not write.ending)


main(check)
