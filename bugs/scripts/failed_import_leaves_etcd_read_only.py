"""Right: "a command that fails [disarms the alarm] itself".

`import` is given all three members of an etcd. The one that it talks to dies just after the alarm is raised, and the other two go on.
CONTROL=1 kills another member.
"""

import os
import re
import subprocess

from alone import TIDEMARK
from etcdrig import *


def check(rig):
    members = dict(zip(ETCDS, etcd(rig, 3, "--unsafe-no-fsync")))
    kv = Kv(ETCDS[0])
    for i in range(60):  # Writing these to the data directory is the time in which the alarm is up.
        kv.put(f"/registry/configmaps/d/m{i}", os.urandom(500_000).hex())
    argv = [TIDEMARK, "import", "--data-dir", "store", "--members", f"store-1={url(STORE)}", "--etcd-servers", url(*ETCDS)]
    command = subprocess.Popen(argv, cwd=rig.dir, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True)
    rig.processes.append(command)
    need(any("copying" in line for line in command.stderr), "it copies nothing")
    sockets = subprocess.run(["ss", "-tnpH"], capture_output=True, text=True).stdout
    used = {int(port) for port in re.findall(rf":(\d+) +users:\S*pid={command.pid},", sockets)}
    need(len(used) == 1, f"it is connected to {used}")
    victim = min(set(ETCDS) - used if os.environ.get("CONTROL") == "1" else used)
    need(until(lambda: any(rig.dir.glob("store/tmp-*")), 60, 0.001), "it writes nothing")
    rig.kill(members.pop(victim))
    said = command.stderr.read().splitlines()
    if command.wait() == 0:
        need(os.environ.get("CONTROL") == "1", "the member died too late")
        return []
    put = lambda: etcdctl(min(members), "put", "a", "b")
    if until(lambda: put().returncode == 0, 10, 1):
        return []
    return [f"the import failed ({said[-1]}), and etcd still says: {put().stderr.splitlines()[-1]}"]


main(check)
