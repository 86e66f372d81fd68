"""Right: "A cache remembers what it saw of etcd across its own restarts" (docs/guarantees.md), with "any supervisor" that passes LISTEN_FDS.

A supervisor once starts a cache's successor before the old process has ended. Later the cache sees five pods that etcd loses in a rollback, and is started
again with the same flags. The client's resume must be refused, or end with what etcd has. CONTROL=1 lets the old process end first.
"""

import os
import shutil
import socket
import subprocess
import time

from alone import TIDEMARK
from etcdrig import ETCDS, FULL, SETTINGS, Kv, etcd, main, names, need, pod, until, url
from plain_settings import CONTROL, listed, resumed

PORT = ETCDS[0]


def put(stem, count):
    for number in range(count):
        Kv(PORT).put(f"/registry/pods/ns/{stem}{number}", pod(f"{stem}{number}"))


def check(rig):
    listener = socket.create_server(("127.0.0.1", FULL))

    def start_cache():
        argv = [
            "sh",
            "-c",
            'LISTEN_FDS=1 LISTEN_PID=$$ exec "$@" 3<&0 </dev/null',
            "sh",
            TIDEMARK,
            "cache",
            "--upstream",
            url(PORT),
            f"--listen=127.0.0.1:{FULL}",
        ]
        with open(rig.dir / f"{FULL}.log", "ab") as log:
            rig.processes.append(subprocess.Popen(argv, cwd=rig.dir, env=os.environ | SETTINGS, stdin=listener, stdout=log, stderr=log))
        time.sleep(3)
        rig.ready(FULL)
        return rig.processes[-1]

    [server] = etcd(rig)
    put("kept", 1)
    old, disk, copy = start_cache(), rig.dir / f"e{PORT}", rig.dir / "copy"
    old.terminate() or old.wait() if CONTROL else None
    cache = start_cache()
    old.terminate()
    old.wait()
    time.sleep(2)
    shutil.copytree(disk, copy)  # A snapshot of a quiet volume.
    put("lost", 5)
    need(held := until(lambda: listed(FULL), 30), "the cache did not follow")
    time.sleep(2)
    rig.kill(server, cache)
    shutil.rmtree(disk)
    copy.rename(disk)
    etcd(rig)
    start_cache()
    put("new", 8)
    holds, files = resumed(FULL, held), sorted(it.name for it in rig.dir.glob("state/*"))
    return [f"with no error, the client holds {holds}, and etcd has {names(FULL)}; the witnesses are {files}"] * (
        holds not in (None, names(FULL))
    )


main(check)
