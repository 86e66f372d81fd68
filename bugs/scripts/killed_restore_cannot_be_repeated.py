"""Right: after a restore or an import was killed at any moment, either it can be run again or the member starts from what it left.

The command is killed as soon as its snapshot has its final name. CONTROL=1 kills it as soon as it begins to write the snapshot.
"""

import os
import shutil
import subprocess

from alone import STORE, TIDEMARK, get, main, pod, until, url

CONTROL = os.environ.get("CONTROL") == "1"
FLAGS = ["--data-dir", "new", "--name", "s1", "--members", f"s1={url(STORE)}"]


def check(rig):
    store, new = rig.store(), rig.dir / "new"
    for n in range(8):
        rig.put(f"/registry/pods/default/p{n}", pod(f"p{n}", "n1", 1 << 20))
    rig.client("backup", "backup")
    rig.kill(store)
    argv, mark = [TIDEMARK, "restore", "backup", *FLAGS], "tmp-" if CONTROL else "snapshot-"
    for _ in range(100):
        shutil.rmtree(new, ignore_errors=True)
        new.mkdir()
        rig.processes.append(running := subprocess.Popen(argv, cwd=rig.dir, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL))
        while running.poll() is None and not any(name.startswith(mark) for name in os.listdir(new)):
            pass
        rig.kill(running)
        print("it left", left := sorted(os.listdir(new)))
        shutil.rmtree(rig.dir / "copy", ignore_errors=True)
        shutil.copytree(new, rig.dir / "copy")
        if (again := subprocess.run(argv, cwd=rig.dir, capture_output=True, text=True)).returncode == 0:
            if running.returncode:
                return []
            continue
        shutil.rmtree(new)
        shutil.move(rig.dir / "copy", new)
        member = rig.spawn(STORE, "store", *FLAGS)
        until(lambda: member.poll() is not None or get(STORE, "/readyz", 2)[0] == 200, 10)
        if member.poll() is not None:
            return [f"with {left} the member exits with {member.returncode}, and a second restore says: {' '.join(again.stderr.split())}"]
        rig.kill(member)
    return []


main(check)
