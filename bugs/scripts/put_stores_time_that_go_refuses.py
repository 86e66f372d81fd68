"""Right: `tidemark put` stores a time as Go's types read it, as a write over HTTP does, or refuses it.

A lease is put with a `renewTime` that has no decimals, and a pod with a `startTime` that has a space. A typed Go client fails the whole
list for either. The script compares what is served with Go's two layouts. CONTROL=1 puts the times in those layouts.
"""

import json
import re

from alone import FULL, main, need
from plain_use import CONTROL, attempt, must

SECONDS, ZONE = r"\d{4}-\d\d-\d\dT\d\d:\d\d:\d\d", r"(Z|[+-]\d\d:\d\d)"
RENEWED = "2026-03-04T05:06:07.000000Z" if CONTROL else "2026-03-04T05:06:07Z"
STARTED = "2026-03-04T05:06:07Z" if CONTROL else "2026-03-04 05:06:07Z"
CASES = [
    ("/apis/coordination.k8s.io/v1", "leases", "spec", "renewTime", RENEWED, SECONDS + r"\.\d{6}" + ZONE),
    ("/api/v1", "pods", "status", "startTime", STARTED, SECONDS + ZONE),
]


def check(rig):
    rig.store()
    rig.cache(FULL)
    faults = []
    for api, plural, part, name, time, layout in CASES:
        done = attempt(rig, "put", f"/registry/{plural}/a/b", json.dumps({"spec": {}, part: {name: time}}))
        if done.returncode:
            need(name in done.stderr and not CONTROL, f"put failed: {done.stderr}")
        elif not re.fullmatch(layout, served := must("GET", f"{api}/{plural}")["items"][0][part][name]):
            faults.append(f"a list of {plural} has the {name} {served!r}, which Go cannot parse")
    return faults


main(check)
