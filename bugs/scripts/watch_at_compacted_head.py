"""A watch from the current revision is always served, and a watch on quiet keys is not cancelled as compacted.

concurrency.Election.Observe (`etcdctl elect --listen`) and others watch from the `Header.Revision` of a Get. etcd serves that.
  idle:    etcd is idle, so its periodic compaction has reached the head. The last write was an update. Then a cache starts.
  restore: etcd is restored with the three documented flags under a running cache, and nothing has been written since.
CONTROL=1 makes one more write before the clients come.
"""

import os
import shutil
import subprocess
import sys
import time

from etcdrig import ETCDS, FULL, SIDE, TOOLS, Kv, etcd, etcdctl, healthy, launch, main, need, spawn_etcd, until, url

ETCD = ETCDS[0]


def trouble(rig, port):
    kv = Kv(port, 3)
    head = kv.call("KV/Range", f1="/registry/election/").revision
    kv.watch("/registry/election/", head)
    observer = launch(rig, f"observer{port}", TOOLS / "bin/etcdctl", "--endpoints", url(port), "elect", "--listen", "/registry/election")
    try:
        found = f"a watch of quiet keys from the current revision {head} is cancelled with compact_revision {kv.receive()[5]}"
    except TimeoutError:
        found = ""
    if until(lambda: observer.poll() is not None, 1):
        found += f", and etcdctl elect --listen says {(rig.dir / f'observer{port}.log').read_text().splitlines()[-1]!r}"
    rig.kill(observer)
    return found


def idle(rig):
    etcd(rig, 1, "--auto-compaction-retention", "2s")
    kv = Kv(ETCD)
    head = [kv.put("/registry/config", value) for value in "123"][-1]
    need(until(lambda: kv.call("KV/Range", f1="k", f4=head - 1) is None, 20), "etcd did not compact")
    rig.cache(FULL, "--etcd-listen", f"127.0.0.1:{SIDE}")


def restore(rig):
    [old] = etcd(rig)
    Kv(ETCD).put("/registry/config", "1")
    rig.cache(FULL, "--etcd-listen", f"127.0.0.1:{SIDE}")
    need(etcdctl(ETCD, "snapshot", "save", rig.dir / "backup").returncode == 0, "no backup")
    rig.kill(old)
    shutil.rmtree(rig.dir / f"e{ETCD}")
    argv = [TOOLS / "bin/etcdutl", "snapshot", "restore", "backup", "--name", f"e{ETCD}", "--data-dir", f"e{ETCD}"]
    argv += ["--initial-cluster", f"e{ETCD}={url(ETCD + 3)}", "--initial-advertise-peer-urls", url(ETCD + 3)]
    argv += ["--bump-revision", "1000000000", "--mark-compacted", "--initial-cluster-token", "new"]
    subprocess.run(argv, cwd=rig.dir, check=True, capture_output=True)
    spawn_etcd(rig, ETCD, [ETCD])
    healthy(ETCD)
    need(until(lambda: (it := Kv(SIDE).call("KV/Range", f1="/registry/config")) and it.revision > 10**9, 20), "the cache did not follow")
    time.sleep(4)


def check(rig):
    faults = []
    for case in (idle, restore):
        if sys.argv[1:] in ([], [case.__name__]):
            case(rig)
            if os.environ.get("CONTROL"):
                Kv(ETCD).put("/registry/other", "1")
            need(not trouble(rig, ETCD), "etcd refuses it too")
            faults += [f"{case.__name__}: {found}"] if (found := trouble(rig, SIDE)) else []
            rig.kill(*rig.processes)
            shutil.rmtree(rig.dir / f"e{ETCD}")
    return faults


main(check)
