"""Right: revisions are refused only "until you ... run `tidemark accept-restore`" (docs/guarantees.md).

As stale_witness_raises_settled_alarm, with an older disk. Another cache starts just after the deletion and writes the note first, with no acceptance.
The cache that ran throughout takes that over. Its next restart must raise no alarm. CONTROL=1 starts the other cache 3 s later.
"""

import os
import shutil
import socket
import subprocess
import time

from alone import TIDEMARK
from etcdrig import ETCDS, FULL, FULL2, SETTINGS, Kv, accept_restore, etcd, main, metric, need, pod, until, url
from plain_settings import CONTROL, listed, resumed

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
    rig.kill(server)
    shutil.copytree(rig.dir / f"e{PORT}", rig.dir / "copy")
    [server] = etcd(rig)
    need(until(lambda: listed(FULL), 20), "the cache does not list")
    put("lost")
    time.sleep(1)
    rig.kill(start(), old)
    cache = start()
    rig.kill(server)
    shutil.rmtree(rig.dir / f"e{PORT}")
    (rig.dir / "copy").rename(rig.dir / f"e{PORT}")
    etcd(rig)
    put("new")
    accept_restore(rig, FULL)
    Kv(PORT).call("KV/DeleteRange", f1="\0", f2="\0")
    time.sleep(3 * CONTROL)
    rig.cache(FULL2, "--stateless")
    put("last")
    time.sleep(4)
    need(resumed(FULL, listed(FULL)) == ["last"], "no watch is served before the restart")
    rig.kill(cache)
    start()
    time.sleep(2)
    is_refusing = metric(FULL, "tidemark_cache_revisions_refused") and not resumed(FULL, listed(FULL))
    return ["a plain restart made the cache refuse a watch from a new list"] * bool(is_refusing)


main(check)
