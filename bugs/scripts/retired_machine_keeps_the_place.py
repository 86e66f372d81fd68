"""Right: a member that was replaced under its name rejoins after a restart, although the retired machine was once booted with an empty disk
(journal/recovery.md: "a retired machine ... never ousts the real one"; docs/operations-store.md: the others need no restart after a change).

s3 is replaced by a machine at another address. s1 and s2 keep running with their first --members. The retired machine boots with an empty
disk while the real s3 is down for 5 s, and is switched off again. The real s3 starts. CONTROL=1: the retired machine stays off.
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


def check(rig):
    [spawn(rig, n) for n in MEMBERS]
    [rig.ready(BASE + n) for n in MEMBERS]
    need(put(1, "first"), "no first write")
    rig.kill(processes[3])
    need(until(lambda: put(1, "second"), 15), "no second write")
    need(tm(1, "member", "replace", "s3", "s3", url(BASE + 4)), "s3 is not replaced")
    real = lambda: spawn(rig, 4, {1: 1, 2: 2, 3: 4}, name=3)
    real(), rig.ready(BASE + 4)
    if not CONTROL:
        shutil.rmtree(rig.dir / "m3")
        spawn(rig, 3)
    time.sleep(2)
    processes[4].terminate(), processes[4].wait()
    time.sleep(5)
    show(rig)
    rig.kill(processes[3])
    real()
    final = until(lambda: listed(4), 15, 0.3)
    show(rig), tm(1, "member", "list")
    return [] if final else [f"the retired machine is off, and 15 s after its start the real s3 says: {state(4)}"]


main(check)
