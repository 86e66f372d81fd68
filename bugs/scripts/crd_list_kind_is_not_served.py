"""Right: a CRD file gives its collection its names (docs/own-platform.md), so a list has the `listKind`.

The script declares a kind whose list kind does not follow from its kind. CONTROL=1 gives the one that does.
"""

from alone import FULL, main, need
from plain_use import CONTROL, apply, crd, must, served

POOLS = "/apis/example.com/v1/namespaces/default/pools"


def check(rig):
    rig.store()
    rig.cache(FULL)
    list_kind = "WorkerPoolList" if CONTROL else "WorkerPools"
    applied = apply(rig, crd("WorkerPool", "pools", names=f", listKind: {list_kind}"))
    need(applied.returncode == 0, applied.stderr)
    served(POOLS)
    kind = must("GET", POOLS)["kind"]
    return [f"a list has the kind {kind}, and not {list_kind}"] * (kind != list_kind)


main(check)
