"""Right: a member whose log segment is missing refills from the others, and starts "whatever happened to its directory" (docs/storage.md).

s1 was overruled, s2 and s3 have joined it, and the store has taken writes. Later s1's only segment goes missing. CONTROL=1: s2's does.
"""

import os
import subprocess

from alone import TIDEMARK
from etcdrig import BASE, Kv, get, launch, main, need, until, url

VICTIM = 2 if os.environ.get("CONTROL") == "1" else 1
MEMBERS, processes = (1, 2, 3), {}


def state(n):
    status, body = get(BASE + n, "/readyz", 2)
    return f"{status} {body.decode().strip()[:260]}"


def spawn(rig, n):
    members = ",".join(f"s{m}={url(BASE + m)}" for m in MEMBERS)
    flags = ["--listen", f"127.0.0.1:{BASE + n}", "--data-dir", f"s{n}", "--name", f"s{n}", "--members", members]
    processes[n] = launch(rig, BASE + n, TIDEMARK, "store", *flags)


def overrule():
    return subprocess.run([TIDEMARK, "overrule", "--accept-data-loss", "--endpoints", url(BASE + 1)], capture_output=True).returncode == 0


def check(rig):
    [spawn(rig, n) for n in MEMBERS], [rig.ready(BASE + n) for n in MEMBERS]
    rig.kill(processes[2], processes[3])
    need(until(overrule, 20, 0.5), "the overrule was refused")
    spawn(rig, 2), spawn(rig, 3), [rig.ready(BASE + n) for n in MEMBERS]
    for n in range(20):
        Kv(BASE + 2).put(f"/registry/k{n}", "x")
    rig.kill(processes[VICTIM])
    [segment] = (rig.dir / f"s{VICTIM}").glob("log-*")
    segment.unlink(), spawn(rig, VICTIM)
    if until(lambda: state(VICTIM).startswith("200"), 30):
        return []
    return [f"s{VICTIM} does not rejoin in 30 s: {state(VICTIM)}. s3: {state(3)}"]


main(check)
