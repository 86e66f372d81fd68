"""Right: `tidemark export` fails and names the key if its lease "was renewed at the source and ran out in the copy" (migration.md).

A forgotten client goes on renewing a lease of 6 s in the store. It runs out in etcd during the comparison, which is the second half of the
command. (A proxy holds the comparison up for 8 s here; the manual's own export takes 40 s.) CONTROL=1: the lease has 300 s.
Case `copy`: the hold-up is in the first half, where the command does fail.
"""

import contextlib
import os
import re
import socket
import subprocess
import sys
import threading
import time

from etcdrig import *
from alone import TIDEMARK

TTL, PORT = 300 if os.environ.get("CONTROL") == "1" else 6, ETCDS[0]


def bumped_etcd(rig):
    """Steps 1 and 2 of the manual."""
    first = spawn_etcd(rig, PORT, [PORT])
    healthy(PORT)
    refusal = subprocess.run(
        [TIDEMARK, "export", "--endpoints", url(STORE), "--etcd-servers", url(PORT)], capture_output=True, text=True
    ).stderr
    need(etcdctl(PORT, "snapshot", "save", rig.dir / "empty.db").returncode == 0, "no snapshot")
    rig.kill(first)
    (rig.dir / f"e{PORT}").rename(rig.dir / "unused")
    flags = ["--bump-revision", re.search(r"--bump-revision (\d+)", refusal)[1], "--data-dir", f"e{PORT}", "--name", f"e{PORT}"]
    flags += ["--initial-cluster", f"e{PORT}={url(PORT + 3)}", "--initial-advertise-peer-urls", url(PORT + 3)]
    subprocess.run(
        [TOOLS / "bin/etcdutl", "snapshot", "restore", "empty.db", "--mark-compacted", *flags], cwd=rig.dir, check=True, capture_output=True
    )
    process = spawn_etcd(rig, PORT, [PORT])
    healthy(PORT)
    return process


def keys(port):
    return [pair[1].decode() for pair in Kv(port).call("KV/Range", f1="/services/", f2=end_of("/services/")).each(2)]


KEYS, SIZE, PROXY = 4000, 10_000, BASE + 9
AT, passed, held = KEYS * SIZE * (0.5 if "copy" in sys.argv[1:] else 1.5), [0], []


def copy(source, target, counts):
    with contextlib.suppress(OSError):
        while piece := source.recv(1 << 16):
            passed[0] += len(piece) * counts
            if counts and passed[0] > AT + len(held) * 1e6 and len(held) < 4:
                held.append(time.sleep(2))
            target.sendall(piece)


def proxy(listener):
    while True:
        near, far = listener.accept()[0], socket.create_connection(("127.0.0.1", STORE))
        for ends in ((near, far, False), (far, near, True)):
            threading.Thread(target=copy, args=ends, daemon=True).start()


def check(rig):
    rig.store()
    kv = Kv(STORE)
    kv.put_all([(f"/data/{i}", "x" * SIZE) for i in range(KEYS)])
    bumped_etcd(rig)
    lease = kv.call("Lease/LeaseGrant", f1=TTL)[2]
    kv.put("/services/a", "held", lease)

    def renew():
        with contextlib.suppress(OSError):
            while kv.call("Lease/LeaseKeepAlive", f1=lease):
                time.sleep(0.3)

    threading.Thread(target=renew, daemon=True).start()
    threading.Thread(target=proxy, args=(socket.create_server(("127.0.0.1", PROXY)),), daemon=True).start()
    export = launch(
        rig, "export", TIDEMARK, "export", "--no-locks-under=/services/", "--endpoints", url(PROXY), "--etcd-servers", url(PORT)
    )
    code, copied, said = export.wait(50), keys(PORT), (rig.dir / "export.log").read_text().splitlines()[-1]
    print(f"exit {code}: {said}\nthe store: {keys(STORE)}\netcd: {copied}")
    need(keys(STORE), "the lease ended in the store")
    if code:
        need("/services/" in said, "the export failed for another reason")
        return []
    return [f"the export says 'verified', but etcd lacks {keys(STORE)}, whose lease is alive in the store"] * (not copied)


main(check)
