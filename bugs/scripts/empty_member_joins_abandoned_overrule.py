"""Right: an interrupted overrule "ends nothing" and "nobody joins it", and a member starts from an empty disk once that is declared lost (docs/storage.md).

After a power cut only s1 runs. The operator begins an overrule there and stops the command. Then s3 is started with an empty disk, and
3 s later s2 with its own. CONTROL=1: s2 is started first, and s3 3 s later.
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
    rig.kill(*processes.values())
    spawn(rig, 1)
    need(until(lambda: "waiting for s2" in state(1), 20), "s1 does not wait")
    interrupted_overrule(rig, 1)
    shutil.rmtree(rig.dir / "m3")
    for n in (2, 3) if CONTROL else (3, 2):
        spawn(rig, n)
        if n == 3:
            rig.founder.order(processes[3], "member", "disk-lost")
        time.sleep(3)
    final = until(lambda: listed(2), 12, 0.3)
    show(rig)
    if not final:
        rig.kill(*processes.values())
        [spawn(rig, n) for n in MEMBERS]
        final = until(lambda: listed(2), 8, 0.3)
        return [f"one disk of three was lost, all members run, and the store does not serve; after a restart of all it lists {final}"]
    return [] if final == ["first"] else [f"the store lists {final}"]


main(check)
