"""Right: revisions are refused only "until you ... run `tidemark accept-restore`" (docs/guarantees.md).

One restart of a cache overlaps, which leaves a second witness for good. etcd is restored without the bump, and the operator accepts that. Later a
client deletes all keys, the note too, and the cache writes it again. The cache's next restart must raise no alarm. CONTROL=1 has no overlap.
"""

import os
import socket
import subprocess
import time

from alone import TIDEMARK
from etcdrig import ETCDS, FULL, SETTINGS, Kv, accept_restore, etcd, etcdctl, main, metric, need, pod, url
from plain_settings import CONTROL, listed, restore_etcd, resumed

PORT = ETCDS[0]


def check(rig):
    put = lambda name: Kv(PORT).put(f"/registry/pods/ns/{name}", pod(name))
    listener = socket.create_server(("127.0.0.1", FULL))

    def start():
        shell = ["sh", "-c", 'LISTEN_FDS=1 LISTEN_PID=$$ exec "$@" 3<&0 </dev/null', "sh"]
        argv = [*shell, TIDEMARK, "cache", "--upstream", url(PORT), f"--listen=127.0.0.1:{FULL}"]
        with open(rig.dir / f"{FULL}.log", "ab") as log:
            rig.processes.append(subprocess.Popen(argv, cwd=rig.dir, env=os.environ | SETTINGS, stdin=listener, stdout=log, stderr=log))
        time.sleep(2)
        rig.ready(FULL)
        return rig.processes[-1]

    [server] = etcd(rig)
    put("kept")
    old = start()
    need(etcdctl(PORT, "snapshot", "save", rig.dir / "backup").returncode == 0, "no backup")
    put("lost")
    rig.kill(*[old] * CONTROL)
    rig.kill(start(), old)
    cache = start()
    rig.kill(server)
    restore_etcd(rig, False)
    etcd(rig)
    put("new")
    accept_restore(rig, FULL)
    Kv(PORT).call("KV/DeleteRange", f1="\0", f2="\0")
    put("last")
    time.sleep(4)
    need(resumed(FULL, listed(FULL)) == ["last"], "no watch is served before the restart")
    rig.kill(cache)
    start()
    time.sleep(2)
    is_refusing = metric(FULL, "tidemark_cache_revisions_refused") and not resumed(FULL, listed(FULL))
    return ["a plain restart made the cache refuse a watch from a new list"] * bool(is_refusing)


main(check)
