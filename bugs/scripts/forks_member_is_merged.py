"""Right: a log that may have forked is never merged. A member that followed a fork, and is then added to the real cluster, serves the real cluster's data.

The cluster grew from member a. While b and c are paused, a comes back from a copy of its first disk, takes a write, and is given a learner d. b and c wake; a stops and refills,
and d exits as removed, all as the manual says. The operator adds d again, which "starts from the data that it has". CONTROL=1: d's directory is emptied first.
Member a runs 0.5.0 ($RELEASED) whenever its flags name only itself, since no later release lets it grow.
"""

import os
import shutil
import signal
import subprocess

from etcdrig import *
from alone import TIDEMARK

A, B, C, D = range(STORE, STORE + 4)
MEMBERS = f"a={url(A)},b={url(B)},c={url(C)}"


def attempt(port, method, **fields):
    try:
        return Kv(port, 2).call(method, **fields)
    except OSError:
        return None


def check(rig):
    start = lambda port, who, members: rig.spawn(
        port, "store", "--data-dir", who, "--name", who, "--members", members, is_released="," not in members
    )
    member = lambda port, *args: rig.run("member", *args, "--endpoints", url(port))
    a = start(A, "a", f"a={url(A)}")
    rig.ready(A), a.terminate(), a.wait()
    shutil.copytree(rig.dir / "a", rig.dir / "copy")
    a = start(A, "a", f"a={url(A)}")
    rig.ready(A)
    kv = Kv(A)
    kv.put("/owner", "real")
    [kv.put("/count", str(i)) for i in range(50)]
    others = []
    for port, who in ((B, "b"), (C, "c")):
        member(A, "add", who, url(port)), others.append(start(port, who, MEMBERS))
        need(until(lambda: member(A, "list").count("voter") == len(others) + 1, 30, 0.2), f"{who} got no vote")
    rig.kill(a)
    need(until(lambda: attempt(B, "KV/Put", f1="/count", f2="51"), 20), "b and c do not serve")
    [it.send_signal(signal.SIGSTOP) for it in others]
    shutil.rmtree(rig.dir / "a"), (rig.dir / "copy").rename(rig.dir / "a")
    a = start(A, "a", f"a={url(A)}")
    rig.founder.order(a, "found", "--from-disk")  # The operator is wrong.
    if not until(lambda: attempt(A, "KV/Put", f1="/owner", f2="fork"), 10):
        return []
    if subprocess.run([TIDEMARK, "member", "add", "d", url(D), "--learner", "--endpoints", url(A)], capture_output=True).returncode:
        return []
    d = start(D, "d", f"{MEMBERS},d={url(D)}".replace(f"b={url(B)},c={url(C)},", ""))
    rig.ready(D)
    [it.send_signal(signal.SIGCONT) for it in others]
    print("a exits with", a.wait(20))
    start(A, "a", MEMBERS), rig.ready(A)
    until(lambda: d.poll() is not None, 5)
    print("d exits with", d.poll(), (rig.dir / f"{D}.log").read_text().splitlines()[-1][-130:])
    rig.kill(d)
    if os.environ.get("CONTROL") == "1":
        shutil.rmtree(rig.dir / "d")
    member(B, "add", "d", url(D))
    d = start(D, "d", f"{MEMBERS},d={url(D)}")
    got = until(lambda: attempt(D, "KV/Range", f1="/owner"), 15)
    real = Kv(B).call("KV/Range", f1="/owner")
    need(real[2, 5] == b"real", "the real cluster is wrong")
    print("d:", got and (got.revision, got[2, 5]), "b:", (real.revision, real[2, 5]))
    return (
        [f"a linearizable read at d gives /owner={got[2, 5].decode()}, under the real cluster's id"] if got and got[2, 5] != b"real" else []
    )


main(check)
