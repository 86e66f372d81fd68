"""A cache behind two caches recovers by itself when those start over in front of etcd.

  outage:  the two caches lose their connections to etcd for a few seconds, while etcd is written and compacted. Nothing is restored.
  restore: etcd is restored with --bump-revision and --mark-compacted, as etcd's own manual says, and keeps its cluster id.
CONTROL=1 names only one of the two in the last cache's --upstream.
"""

import os
import shutil
import socket
import subprocess
import sys
import threading
import time

from etcdrig import (
    BASE,
    ETCDS,
    FULL,
    FULL2,
    SIDE,
    SIDE2,
    TOOLS,
    Kv,
    etcd,
    etcdctl,
    get,
    healthy,
    main,
    names,
    need,
    pod,
    spawn_etcd,
    until,
    url,
)

ETCD, PROXY, LAST, PATIENCE = ETCDS[0], BASE + 1, BASE + 10, 60
is_cut, links = threading.Event(), []


def close(*sockets):
    for it in sockets:
        try:
            it.shutdown(socket.SHUT_RDWR)
        except OSError:
            pass


def copy(source, target):
    try:
        while piece := source.recv(1 << 16):
            target.sendall(piece)
    except OSError:
        pass
    close(source, target)


def proxy(listener):
    while True:
        near = listener.accept()[0]
        try:
            need(not is_cut.is_set(), "cut off")
            far = socket.create_connection(("127.0.0.1", ETCD))
        except (OSError, RuntimeError):
            near.close()
            continue
        links.extend((near, far))
        for pair in ((near, far), (far, near)):
            pair[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            threading.Thread(target=copy, args=pair, daemon=True).start()


def outage(rig, _):
    is_cut.set()
    close(*links)
    kv = Kv(ETCD)
    kv.call("KV/Compact", f1=[kv.put("/registry/other", value) for value in "123"][-1], f2=1)
    time.sleep(2)
    is_cut.clear()


def restore(rig, member):
    need(etcdctl(ETCD, "snapshot", "save", rig.dir / "backup").returncode == 0, "no backup")
    rig.kill(member)
    shutil.rmtree(rig.dir / f"e{ETCD}")
    argv = [TOOLS / "bin/etcdutl", "snapshot", "restore", "backup", "--name", f"e{ETCD}", "--data-dir", f"e{ETCD}"]
    argv += ["--initial-cluster", f"e{ETCD}={url(ETCD + 3)}", "--initial-advertise-peer-urls", url(ETCD + 3)]
    subprocess.run([*argv, "--bump-revision", "1000000000", "--mark-compacted"], cwd=rig.dir, check=True, capture_output=True)
    spawn_etcd(rig, ETCD, [ETCD], "--advertise-client-urls", url(PROXY))
    healthy(ETCD)


def check(rig):
    threading.Thread(target=proxy, args=(socket.create_server(("127.0.0.1", PROXY)),), daemon=True).start()
    faults = []
    for case in (outage, restore):
        if sys.argv[1:] not in ([], [case.__name__]):
            continue
        [member] = etcd(rig, 1, "--advertise-client-urls", url(PROXY))
        Kv(ETCD).put("/registry/pods/default/a", pod("a"))
        rig.stores = [PROXY]
        for port, side in ((FULL, SIDE), (FULL2, SIDE2)):
            rig.cache(port, "--etcd-listen", f"127.0.0.1:{side}")
        rig.stores = [SIDE] if os.environ.get("CONTROL") else [SIDE, SIDE2]
        rig.cache(LAST)
        time.sleep(1)
        case(rig, member)
        Kv(ETCD).put("/registry/pods/default/b", pod("b"))
        need(until(lambda: names(FULL) == names(FULL2) == ["a", "b"], 20), "the first two caches did not recover")
        if not until(lambda: names(LAST) == ["a", "b"], PATIENCE, 0.5):
            said = (rig.dir / f"{LAST}.log").read_text().splitlines()
            print(*(line[:250] for line in said[-3:]), sep="\n")
            faults.append(f"{case.__name__}: {PATIENCE} s after both upstreams recovered, a list still gets {get(LAST, '/api/v1/pods')[0]}")
        rig.kill(*rig.processes)
        shutil.rmtree(rig.dir / f"e{ETCD}")
    return faults


main(check)
