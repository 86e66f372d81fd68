"""Right: after `tidemark resolve --keep --discard`, the discarded history's members join the kept one, which serves (docs/operations-store.md).

Two of three machines crash with a confirmed write that the third lacks. The third is overruled, and both lost members are replaced, as
the manual says. The two machines then boot, and pause. The operator runs the command that they print, and again if it fails. Every
member of both histories is running. CONTROL=1 replaces only one of the two.
"""

from alone import BASE, get, main, need, until, url
from etcdrig import Kv
from histories import advised
from operator_rig import CONTROL, Members, tool


def check(rig):
    old = Members(rig)
    (a, b, c), d, e = old.ports, BASE + 3, BASE + 4
    old.start(a, b, c)
    old.ready()
    old.kill(a)
    need(until(lambda: Kv(b).call("KV/Put", f1="/wanted", f2="x"), 20), "no write was confirmed")
    old.kill(b, c)
    old.start(a)
    need(until(lambda: tool(rig, "overrule", "--accept-data-loss", "--endpoints", url(a))[0] == 0, 20, 1), "no overrule")

    successors = {b: d} if CONTROL else {b: d, c: e}
    for lost, added in successors.items():
        need(tool(rig, "member", "replace", f"s{lost}", f"s{added}", url(added), "--endpoints", url(a))[0] == 0, "a replacement failed")
    new = Members(rig, [successors.get(port, port) for port in old.ports])
    new.start(*successors.values())
    new.ready(*successors.values())

    old.start(b, c)
    need(advice := until(lambda: advised(b) and advised(c), 15), "the returning members do not pause")
    resolve = ["resolve", "--keep", advice[0], "--discard", advice[1], "--endpoints", url(a, b, c, d, e)]
    if tool(rig, *resolve)[0]:
        tool(rig, *resolve)
    if until(lambda: all(get(port, "/readyz", 2)[0] == 200 for port in (a, b, c)), 10):
        return [] if Kv(a).call("KV/Range", f1="/wanted")[4] else ["the kept history's write is missing"]
    serving = [port for port in (a, b, c, d, e) if get(port, "/readyz", 2)[0] == 200]
    return [f"after two runs of `resolve` the overruled member has not joined the kept history, and {len(serving)} of 5 members serve"]


main(check)
