"""Right: while `tidemark member disk-lost` says "Ctrl-C withdraws the order", Ctrl-C does, so an overruled history does not serve again.

Two members die. The third is overruled, confirms a write, and restarts without its volume. One of the two returns. The operator runs
`disk-lost`, which waits, and presses Ctrl-C when it offers that. Then the last member returns. No consistent read may lack the write.
CONTROL=1 never gives the order.
"""

import signal

from alone import TIDEMARK, get, main, need, until, url
from etcdrig import Kv, launch
from operator_rig import CONTROL, Members, tool


def check(rig):
    members = Members(rig)
    a, b, c = members.ports
    members.start(a, b, c)
    members.ready()
    members.kill(b, c)
    need(until(lambda: tool(rig, "overrule", "--accept-data-loss", "--endpoints", url(a))[0] == 0, 20, 2), "no overrule")
    Kv(a).put("/order", "confirmed")
    members.kill(a)
    (rig.dir / f"s{a}").rename(rig.dir / "unmounted")
    members.start(a, b)
    need(until(lambda: b"disk-lost" in get(a, "/readyz")[1], 20), "the empty member does not ask for the order")
    if not CONTROL:
        order, log = launch(rig, "order", TIDEMARK, "member", "disk-lost", "--endpoints", url(a)), rig.dir / "order.log"
        if not until(lambda: "withdraws the order" in log.read_text(), 10):
            return []
        order.send_signal(signal.SIGINT)
        order.wait(10)
        print(log.read_text())
    members.start(c)
    if not until(lambda: get(b, "/readyz", 2)[0] == 200, 10):
        return []
    need(read := Kv(b).call("KV/Range", f1="/order"), "the read failed")
    return [] if read[4] else ["after the order was withdrawn, the overruled history serves, and a consistent read lacks a confirmed write"]


main(check)
