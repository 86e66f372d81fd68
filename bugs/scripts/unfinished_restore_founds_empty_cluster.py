"""Right: a directory in which a restore or an import was begun never passes for an empty one, so no client is told that its objects are gone.

The store is restored by the manual while a cache keeps running. The command is killed while it writes (with the argument `full` it
runs out of room, and with `import` an import is killed), and all members are started. They may wait or stop. CONTROL=1 lets it finish.
"""

import os
import resource
import shutil
import subprocess
import sys

from alone import TIDEMARK
from etcdrig import BASE, ETCDS, FULL, Kv, etcd, get, main, names, need, pod, until, url

CONTROL, CASE = os.environ.get("CONTROL") == "1", (sys.argv[1:] or ["killed"])[0]
PORTS, PODS = [BASE, BASE + 1, BASE + 2], 60
MEMBERS = ",".join(f"s{port}={url(port)}" for port in PORTS)


def flags(port):
    return "--data-dir", f"s{port}", "--name", f"s{port}", "--members", MEMBERS


def check(rig):
    members = etcd(rig) if CASE == "import" else rig.three_stores()
    kv = Kv(rig.stores[0])
    for n in range(PODS):
        kv.put(f"/registry/pods/default/p{n}", pod(f"p{n}", "n1", 1 << 20))
    if CASE == "import":
        command = ["import", "--etcd-servers", url(ETCDS[0])]
    else:
        rig.cache(FULL)
        need(len(names(FULL)) == PODS, "the cache lacks pods")
        rig.client("backup", "backup")
        rig.kill(*members)
        for port in PORTS:
            shutil.move(rig.dir / f"s{port}", rig.dir / f"old{port}")
        command = ["restore", "backup"]

    limit = (lambda: resource.setrlimit(resource.RLIMIT_FSIZE, (8 << 20, 8 << 20))) if CASE == "full" and not CONTROL else None
    argv = [TIDEMARK, *command, *flags(BASE)]
    rig.processes.append(
        running := subprocess.Popen(
            argv, cwd=rig.dir, preexec_fn=limit, restore_signals=False, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL
        )
    )
    held = lambda: {it.name: it.stat().st_size for it in (rig.dir / f"s{BASE}").glob("*")}
    if CASE != "full" and not CONTROL:
        until(lambda: running.poll() is not None or any((rig.dir / f"s{BASE}").glob("*snapshot*")), 60, 0.001)
        running.kill()
    need((running.wait(60) == 0) == CONTROL, f"the command ended with {running.returncode}")
    print(f"the command ended with {running.returncode}, and left {held()}")

    for port in PORTS:
        rig.spawn(port, "store", *flags(port))
    if not until(lambda: all(get(port, "/readyz", 2)[0] == 200 for port in PORTS), 10):
        need(not CONTROL, "the restored cluster does not serve")
        return []
    faults = []
    if (count := Kv(BASE + 1).call("KV/Range", f1="/registry/pods/", f2="/registry/pods0", f9=1)[4]) != PODS:
        warnings = [
            line for port in PORTS for line in (rig.dir / f"{port}.log").read_text().splitlines() if "restor" in line or "tmp-" in line
        ]
        faults.append(f"all three members are ready with {count} of {PODS} pods, and {len(warnings)} lines of their logs mention it")
    if CASE != "import" and until(lambda: names(FULL, timeout=5) == [], 8):
        faults.append("the running cache follows them, and a consistent list is a 200 with no pods")
    return faults


main(check)
