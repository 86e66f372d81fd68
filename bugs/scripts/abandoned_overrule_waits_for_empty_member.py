"""Right: after an interrupted overrule "the member rejoins the others when they return" (docs/storage.md), and one empty member of three
loses nothing (runbook, "After a power cut").

s2 is down for one write. After a power cut s3's disk is lost. The operator begins an overrule on s1, which has the longest log, stops
the command, and starts an empty s3 instead. CONTROL=1: no overrule is begun.
"""

import os
import shutil
import subprocess
import time

from alone import BROKEN, TIDEMARK
from etcdrig import BASE, Kv, get, launch, main, need, pod, until, url

CONTROL = os.environ.get("CONTROL") == "1"
MEMBERS, processes = {1: 1, 2: 2, 3: 3}, {}


def call(n, method, **fields):
    try:
        return Kv(BASE + n, 3).call(method, **fields)
    except BROKEN:
        return None


def put(n, name):
    return call(n, "KV/Put", f1=f"/registry/pods/default/{name}", f2=pod(name))


def listed(n):
    answer = call(n, "KV/Range", f1="/registry/pods/", f2="/registry/pods0")
    return answer and [it[1].decode().split("/")[-1] for it in answer.each(2)]


def state(n):
    status, body = get(BASE + n, "/readyz", 2)
    return f"{status} {body.decode().strip()[:260]}"


def tm(n, *args):
    done = subprocess.run([TIDEMARK, *args, "--endpoints", url(BASE + n)], capture_output=True, text=True, timeout=40)
    print(f"tidemark {' '.join(args)} at {n}: exit {done.returncode}: {(done.stdout + done.stderr).strip()[:400]}")
    return done.returncode == 0


def spawn(rig, n, members=MEMBERS, name=None):
    flag = ",".join(f"s{m}={url(BASE + at)}" for m, at in members.items())
    processes[n] = launch(
        rig,
        BASE + n,
        TIDEMARK,
        "store",
        "--listen",
        f"127.0.0.1:{BASE + n}",
        "--data-dir",
        f"m{n}",
        "--name",
        f"s{name or n}",
        "--members",
        flag,
    )


def show(rig):
    for n in processes:
        print(f"machine {n}: {state(n)}; files set aside: {len(list((rig.dir / f'm{n}').glob('aside-*')))}")


def found(rig):
    """Three members, with enough data that an overrule takes a moment."""
    [spawn(rig, n) for n in MEMBERS]
    [rig.ready(BASE + n) for n in MEMBERS]
    kv = Kv(BASE + 1)
    for n in range(40):
        kv.put(f"/registry/bulk/{n}", os.urandom(1 << 19).hex())
    need(put(1, "first") and listed(2) and listed(3), "no first write")
    time.sleep(1)


def interrupted_overrule(rig, n):
    """Ctrl-C on the command, while the member writes its snapshot."""
    command = subprocess.Popen([TIDEMARK, "overrule", "--accept-data-loss", "--endpoints", url(BASE + n)])
    rig.processes.append(command)
    need(until(lambda: b"overruled: starting" in (rig.dir / f"{BASE + n}.log").read_bytes(), 10, 0.001), "the overrule was not taken")
    command.terminate()
    need(command.wait() != 0, "the command was not interrupted in time")
    time.sleep(2)
    until(lambda: "did not finish" in state(n) or listed(n), 10)


def check(rig):
    found(rig)
    rig.kill(processes[2])
    need(until(lambda: put(1, "second"), 15), "no second write")
    rig.kill(*processes.values())
    spawn(rig, 1), spawn(rig, 2)
    need(until(lambda: all("waiting for s3" in state(n) for n in (1, 2)), 20), "s1 does not wait")
    if not CONTROL:
        interrupted_overrule(rig, 1)
    shutil.rmtree(rig.dir / "m3")
    spawn(rig, 3)
    rig.founder.order(processes[3], "member", "disk-lost")
    final = until(lambda: listed(2), 15, 0.3)
    show(rig)
    return [] if final == ["first", "second"] else [f"one disk of three was lost, all members run, and 15 s later the store lists {final}"]


main(check)
