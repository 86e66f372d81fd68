"""Right: after an overrule, and until there is a second voter, "a restart needs `tidemark found --from-disk`" (docs/operations-store.md).

Two of three members are gone for good. The third is overruled, confirms a write, and restarts. After that command it must serve.
CONTROL=1 starts the two others again, with empty directories.
"""

from alone import TIDEMARK, get, main, need, until, url
from etcdrig import Kv, launch
from operator_rig import CONTROL, Members, tool


def check(rig):
    members = Members(rig)
    a, b, c = members.ports
    members.start(a, b, c)
    members.ready()
    members.kill(b, c)
    members.wipe(b, c)
    need(until(lambda: tool(rig, "overrule", "--accept-data-loss", "--endpoints", url(a))[0] == 0, 20, 2), "no overrule")
    Kv(a).put("/order", "confirmed")
    members.stop(a)
    members.start(*([a, b, c] if CONTROL else [a]))
    launch(rig, "order", TIDEMARK, "found", "--from-disk", "--endpoints", url(a))
    if until(lambda: get(a, "/readyz", 2)[0] == 200, 20):
        return []
    return [f"20 s after `found --from-disk`, the member says {get(a, '/readyz')[1]!r}"]


main(check)
