"""Right: an interrupted overrule "ends nothing" (docs/storage.md), and removed machines that boot on their own disks cost no write.

Under 0.5.0 ($RELEASED), s3 is down and is removed, then s2 is removed. s1 confirms a write as the only voter. It is upgraded with its first --members, and so waits for
s2 and s3. The operator begins an overrule, stops the command, and does as the message says: "bring the other members back".
No disk is lost or replaced by a copy. s3 cannot reach s2 (if it can, the fault takes a race). If s1 still waits in the end, it is
overruled. CONTROL=1: no overrule is begun.
"""

import os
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


def spawn(rig, n, members=MEMBERS, name=None, binary=TIDEMARK):
    flag = ",".join(f"s{m}={url(BASE + at)}" for m, at in members.items())
    processes[n] = launch(
        rig,
        BASE + n,
        binary,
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
    [spawn(rig, n, binary=os.environ["RELEASED"]) for n in MEMBERS]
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
    rig.kill(processes[3])
    need(until(lambda: put(1, "second"), 15), "no second write")
    need(tm(1, "member", "remove", "s3") and tm(1, "member", "remove", "s2"), "a removal is refused")
    need(until(lambda: processes[2].poll() is not None, 10), "s2 does not stop")
    confirmed = until(lambda: put(1, "confirmed"), 15)
    need(confirmed, "no third write")
    processes[1].terminate(), processes[1].wait()
    spawn(rig, 1)
    need(until(lambda: "--members also names s2" in state(1), 20), "s1 does not wait")
    if not CONTROL:
        interrupted_overrule(rig, 1)
    print("s1:", state(1))
    spawn(rig, 3, MEMBERS | {2: 9}), time.sleep(1), spawn(rig, 2)
    until(lambda: listed(1), 8, 0.3)
    show(rig)
    # As its message says: "take the others out of --members".
    rig.kill(*processes.values())
    spawn(rig, 1, {1: 1})
    rig.founder.order(processes[1], "found", "--from-disk")
    final = until(lambda: listed(1), 8, 0.3)
    print("s1 with --members corrected:", state(1), final)
    if not final and tm(1, "overrule", "--accept-data-loss"):
        final = until(lambda: listed(1), 8, 0.3)
    return (
        []
        if final and "confirmed" in final
        else [f"no disk was lost, and a write confirmed at {confirmed.revision} is gone: the store lists {final}"]
    )


main(check)
