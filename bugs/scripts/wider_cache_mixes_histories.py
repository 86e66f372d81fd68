"""A running cache notices that etcd was wiped, or restored without flags, and never mixes the two histories.

The last cache follows another, and has a wider --prefix. It is paused while etcd is replaced and written past its old revision.
The argument `restore` restores a backup instead of wiping. CONTROL=1 gives both caches the same prefix.
"""

import os
import shutil
import signal
import subprocess
import sys
import time

from etcdrig import ETCDS, FULL, FULL2, SIDE, TOOLS, Kv, etcd, etcdctl, healthy, main, names, need, pod, spawn_etcd, until, url

ETCD = ETCDS[0]


def write(*pods):
    for name in pods:
        Kv(ETCD).put(f"/registry/pods/default/{name}", pod(name))


def check(rig):
    [member] = etcd(rig)
    write("kept")
    need(etcdctl(ETCD, "snapshot", "save", rig.dir / "backup").returncode == 0, "no backup")
    rig.cache(FULL, "--etcd-listen", f"127.0.0.1:{SIDE}")
    rig.stores = [SIDE]
    last = rig.cache(FULL2, "--prefix", "/registry/" if os.environ.get("CONTROL") else "")
    write("old1", "old2")
    need(names(FULL2) == ["kept", "old1", "old2"], "the last cache does not follow")

    last.send_signal(signal.SIGSTOP)
    rig.kill(member)
    shutil.rmtree(rig.dir / f"e{ETCD}")
    if "restore" in sys.argv[1:]:
        argv = [TOOLS / "bin/etcdutl", "snapshot", "restore", "backup", "--name", f"e{ETCD}", "--data-dir", f"e{ETCD}"]
        argv += ["--initial-cluster", f"e{ETCD}={url(ETCD + 3)}", "--initial-advertise-peer-urls", url(ETCD + 3)]
        subprocess.run(argv, cwd=rig.dir, check=True, capture_output=True)
    spawn_etcd(rig, ETCD, [ETCD])
    healthy(ETCD)
    write("new1", "new2", "new3", "new4")
    right = [it[1].decode().split("/")[-1] for it in Kv(ETCD).call("KV/Range", f1="/registry/", f2="/registry0").each(2)]
    need(until(lambda: names(FULL) == right, 20), "the first cache did not notice")
    last.send_signal(signal.SIGCONT)

    # Long enough for it to ask all its upstreams again.
    time.sleep(25)
    listed = names(FULL2)
    return [] if listed in (right, None) else [f"a consistent list gives {listed}, where etcd has {right}"]


main(check)
